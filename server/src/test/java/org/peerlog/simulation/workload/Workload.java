package org.peerlog.simulation.workload;

import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.datalog.value.Value;

/**
 * A family of programs, with facts and queries to suit. Each call draws anew, so peers differ from
 * each other, and a peer's versions differ too.
 */
public interface Workload {
  /** A name that facts may hold, and the directory does not. */
  String GHOST = "ghost";

  record Fact(String relation, List<Value> row) {}

  /**
   * The ways in which it may fail to have a complete answer.
   *
   * @param strangers calls to peers and relations that don't exist
   * @param hazards division by what may be zero, and values of the wrong kind
   * @param paradoxes cycles through negation
   */
  record Flaws(boolean strangers, boolean hazards, boolean paradoxes) {}

  static Workload draw(Dice dice) {
    var flaws = new Flaws(dice.chance(0.12), dice.chance(0.1), dice.chance(0.12));
    if (dice.chance(0.5)) {
      return new RandomPrograms(dice, names(dice.pick(2, 2, 3, 3, 4, 5)), flaws);
    }
    long peers = dice.chance(0.9) ? dice.magnitude(2, 40) : Math.min(400, dice.magnitude(40, 600));
    return new SupplyChains(dice, names((int) peers), flaws, /* onlyWalks= */ false);
  }

  static Workload drawForWalks(Dice dice) {
    var flaws = new Flaws(dice.chance(0.1), dice.chance(0.1), /* paradoxes= */ false);
    return new SupplyChains(dice, names((int) dice.magnitude(3, 60)), flaws, /* onlyWalks= */ true);
  }

  /** As for walks, among so many peers that most seeds have more than a few nodes. */
  static Workload drawForManyNodes(Dice dice) {
    var flaws = new Flaws(dice.chance(0.1), dice.chance(0.1), /* paradoxes= */ false);
    var chains = new SupplyChains(dice, names(dice.between(17, 70)), flaws, /* onlyWalks= */ true);
    return dice.chance(0.7) ? chains.forKeptTables() : chains;
  }

  /** As for walks, but most subgoals have whole records, and some of those depend on the day. */
  static Workload drawForKeptTables(Dice dice) {
    return ((SupplyChains) drawForWalks(dice)).forKeptTables();
  }

  /** Mostly long chains, and otherwise any other workload. */
  static Workload drawForPaths(Dice dice) {
    var flaws = new Flaws(dice.chance(0.12), dice.chance(0.15), /* paradoxes= */ false);
    return dice.chance(0.75) ? new LongChains(dice, flaws) : draw(dice);
  }

  static Workload drawLongChains(Dice dice) {
    return new LongChains(dice, new Flaws(dice.chance(0.1), dice.chance(0.1), false));
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(i -> "m" + i).toList();
  }

  Flaws flaws();

  List<String> peers();

  /** Those that every peer has, for others to call. */
  List<String> relations();

  /** A whole program, but for the exports of {@link #relations}. */
  String rules(String peer);

  List<Fact> facts(String peer);

  String query();
}
