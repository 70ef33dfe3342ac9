package org.peerlog.simulation.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.datalog.value.Value;

/**
 * Audits of a supply graph over up to 400 peers. All peers mean the same by each relation, and each
 * has its own way of writing it.
 */
public final class SupplyChains implements Workload {
  /** With more parts than this, nothing is written or asked that costs their number cubed. */
  private static final int SMALL = 24;

  private static final String EXPORTED =
      """
      part bad bom source reach turned status tainted clean breadth safe depth twice flagged quiet
      spread win
      """;

  private static final String COMMON =
      """
      .decl part(id: int). .decl bad(id: int). .decl bom(whole: int, part: int, maker: text).
      source(P, X, M) :- bom(P, X, M).
      reach(P, X) :- bom(P, X, _).
      turned(X, M, P) :- source(P, X, M).
      inner(P, C, S) :- bom(P, C, S).
      status(P, good) :- part(P), not bad(P).
      status(P, bad) :- bad(P).
      clean(P) :- part(P), not tainted(P).
      safe(P, X) :- bom(P, X, S), status@S(X, good).
      depth(P, X, 1) :- bom(P, X, _).
      depth(P, X, D) :- bom(P, C, S), depth@S(C, X, E), E < 4, D = E + 1.
      twice(P, X, X) :- bom(P, X, _).
      flagged(P) :- bom(P, C, S), bad@S(C).
      quiet(P, X) :- source(P, X, M), not flagged@M(X).
      spread(P, X, N) :- source(P, X, M), N = count { C : bom@M(X, C, S), part@S(C) }.
      win(P) :- bom(P, C, S), not win@S(C).
      """;

  private static final List<String> FORWARDING_STEPS =
      List.of(
          "source(P, X, M) :- bom(P, C, S), source@S(C, X, M).",
          "source(P, X, M) :- source@S(C, X, M), inner(P, C, S).",
          "source(P, X, M) :- bom(P, C, S), turned@S(X, M, C).");

  private static final List<String> OTHER_STEPS =
      List.of(
          "source(P, X, M) :- source(P, C, S), bom@S(C, X, M).",
          "source(P, X, M) :- bom(P, C, S), source@S(C, X, M), X >= 0.");

  private static final String NON_LINEAR_STEP =
      "source(P, X, M) :- source(P, C, S), source@S(C, X, M).";

  private static final List<List<String>> ALTERNATIVES =
      List.of(
          List.of("", ".index bom(part).", ".index bom(maker, part)."),
          List.of(
              "reach(P, X) :- bom(P, C, S), reach@S(C, X).",
              "reach(P, X) :- bom(P, C, S), source@S(C, X, _).",
              "reach(P, X) :- source(P, X, _)."),
          List.of(
              "twice(P, X, Y) :- bom(P, C, S), twice@S(C, Y, X).",
              "twice(P, X, X) :- bom(P, C, S), reach@S(C, X).",
              "twice(P, X, X) :- bom(P, C, S), twice@S(C, X, X)."),
          List.of(
              "tainted(P) :- source(P, X, M), status@M(X, bad).",
              "tainted(P) :- source(P, X, M), not status@M(X, good).",
              "tainted(P) :- bom(P, C, S), bad@S(C). tainted(P) :- bom(P, C, S), tainted@S(C)."),
          List.of(
              "breadth(P, N) :- part(P), N = count { X, M : source(P, X, M) }.",
              "breadth(P, N) :- part(P), N = sum { 1, X : reach(P, X) }."),
          List.of(
              "safe(P, X) :- bom(P, C, S), not bad@S(C), safe@S(C, X).",
              "safe(P, X) :- bom(P, C, S), not flagged@S(C), safe@S(C, X).",
              "safe(P, X) :- bom(P, C, S), safe@S(C, X), status@S(C, good)."));

  /** A and B stand for parts, and a and b for their makers. */
  private static final List<String> AUDITS =
      List.of(
          "?- source@$a($A, X, M).",
          "?- source@$a($A, X, M), status@M(X, S).",
          "?- source@$a($A, X, M), not status@M(X, good).",
          "?- source@$a($A, _, M).",
          "?- source@$a($A, $B, $b).",
          "?- source@$a($A, $B, M).",
          "?- source@$a($A, X, $b).",
          "?- reach@$a($A, X).",
          "?- reach@$a($A, $A).",
          "?- not reach@$a($A, $B).",
          "?- turned@$a(X, M, $A).",
          "?- twice@$a($A, X, Y).",
          "?- twice@$a($A, $B, Y).",
          "?- clean@$a($A).",
          "?- quiet@$a($A, X).",
          "?- spread@$a($A, X, N).",
          "?- safe@$a($A, X).",
          "?- breadth@$a($A, N).",
          "?- depth@$a($A, X, D).",
          "?- N = max { X : source@$a($A, X, M), not bad@M(X) }.",
          "own(X, M) :- bom@$a($A, X, M). own(X, M) :- own(C, S), bom@S(C, X, M). ?- own(X, M).");

  private static final List<String> WIDE_AUDITS =
      List.of(
          "?- source@$a($A, X, M), source@$b($B, X, M).",
          "?- source@$a($A, X, M), not source@$b($B, X, M).",
          "?- reach@$a($A, X), not reach@$b($B, X).",
          "?- source@$a(P, X, M).",
          "?- source@$a(P, $B, M).",
          "?- reach@$a(P, P).",
          "?- source@$a($A, X, M), clean@M(X).",
          "?- source@$a($A, X, M), breadth@M(X, N).",
          "?- source@$a($A, X, M), reach@M(X, $A).",
          "?- source@$a($A, X, M), N = min { D : depth@$a($A, X, D) }.",
          "$seeds ?- seed(P, S), source@S(P, X, M).",
          "$seeds ?- seed(P, S), source@S(P, _, M).",
          "$seeds ?- seed(P, _S), source@_S(P, _X, _M), bad@_M(_X).",
          "$seeds ?- seed(_P, _S), source@_S(_P, X, M), status@M(X, S).",
          "$seeds ?- seed(P, S), source@S(P, $B, $b).",
          "$seeds ?- seed(P, S), reach@S(P, P).",
          "$seeds ?- seed(P, S), tainted@S(P).",
          "$seeds ?- seed(P, S), clean@S(P).",
          "$seeds ?- seed(P, S), quiet@S(P, X).",
          "$seeds ?- seed(P, S), not reach@S(P, $B).",
          "$seeds ?- seed(P, S), N = count { X : reach@S(P, X) }.",
          "$seeds ?- N = count { P : seed(P, S), not clean@S(P) }.",
          "$seeds hit(P) :- seed(P, S), source@S(P, X, M), X > P. ?- hit(P).");

  /** Each is a pulled walk, with another kind of second call, or another way to begin. */
  private static final List<String> WALKS =
      List.of(
          "?- source@$a($A, X, M), status@M(X, S).",
          "?- source@$a($A, _X, M), status@M(_X, S).",
          "?- source@$a($A, X, M), not status@M(X, good).",
          "?- source@$a($A, X, M), bom@M(X, C, S).",
          "?- source@$a($A, X, M), flagged@M(X).",
          "?- source@$a($A, X, M), not flagged@M(X).",
          "?- source@$a($A, X, M), status@M(X, S), not bad@M(X).",
          "?- source@$a($A, X, M), bom@M(X, C, S), not bad@S(C).",
          "row(X, M, none) :- source@$a($A, X, M). row(X, M, S) :- source@$a($A, X, M), bom@M(X, _,"
              + " S). ?- row(X, M, S).",
          "$seeds all(P, S) :- seed(P, S). all(X, M) :- seed(P, S), source@S(P, X, M). ?- all(X,"
              + " M), status@M(X, T).");

  private static final Pattern ROOT = Pattern.compile("(?:source@\\w+|seed)\\((\\d+)");

  private final boolean onlyWalks;
  private final Dice dice;
  private final List<String> peers;
  private final Flaws flaws;
  private final SupplyGraph graph;
  private final List<String> steps = new ArrayList<>();
  private final double badShare;
  private boolean isDated;

  SupplyChains(Dice dice, List<String> peers, Flaws flaws, boolean onlyWalks) {
    this.onlyWalks = onlyWalks;
    this.dice = dice;
    this.peers = peers;
    this.flaws = flaws;
    graph = new SupplyGraph(dice, Math.max(peers.size(), (int) dice.magnitude(3, 50)));
    badShare = dice.pick(0, 3, 10, 40) / 100.0;
    steps.addAll(FORWARDING_STEPS.subList(0, dice.between(1, FORWARDING_STEPS.size())));
    if (!isLongRing() && dice.chance(0.5)) {
      steps.addAll(OTHER_STEPS);
    }
    if (graph.parts() <= SMALL && dice.chance(0.3)) {
      steps.add(NON_LINEAR_STEP);
    }
    if (onlyWalks) {
      steps.addAll(Collections.nCopies(steps.size(), FORWARDING_STEPS.getFirst()));
    }
  }

  /** Only then can {@link #mayCall} judge its queries. */
  public boolean asksOnlyWalks() {
    return onlyWalks;
  }

  SupplyChains forKeptTables() {
    isDated = true;
    steps.addAll(Collections.nCopies(4 * steps.size(), FORWARDING_STEPS.getFirst()));
    return this;
  }

  /**
   * The peers that one of the {@link #WALKS} may call, by a plain search.
   *
   * @param facts of each peer, in any version that the query may read
   */
  public Set<String> mayCall(String walk, Function<String, Collection<Fact>> facts) {
    Set<List<Value>> reached = new HashSet<>();
    Set<String> called = new HashSet<>();
    var open = new ArrayDeque<List<Value>>();
    ROOT.matcher(walk)
        .results()
        .map(root -> Integer.parseInt(root.group(1)))
        .forEach(part -> open.add(List.of(Value.of(part), Value.of(maker(part)))));
    while (open.poll() instanceof List<Value> part) {
      String maker = part.getLast().toString();
      if (reached.add(part) && peers.contains(maker)) {
        called.add(maker);
        facts.apply(maker).stream()
            .filter(
                it -> it.relation().equals("bom") && it.row().getFirst().equals(part.getFirst()))
            .forEach(line -> open.add(line.row().subList(1, 3)));
      }
    }
    return called;
  }

  private boolean isLongRing() {
    return graph.shape == SupplyGraph.Shape.RING && graph.parts() > 2 * SMALL;
  }

  @Override
  public Flaws flaws() {
    return flaws;
  }

  @Override
  public List<String> peers() {
    return peers;
  }

  @Override
  public List<String> relations() {
    return List.of(EXPORTED.split("\\s+"));
  }

  @Override
  public String rules(String peer) {
    var text = new StringBuilder(COMMON).append(dice.pick(steps));
    ALTERNATIVES.forEach(choices -> text.append('\n').append(dice.pick(choices)));
    if (flaws.hazards() && dice.chance(0.2)) {
      text.append("\nbad(P) :- part(P), 9 / (P - 2) > 9.");
    }
    if (isDated && dice.chance(0.3)) {
      text.append("\nstatus(P, late) :- part(P), today > 2027-01-04.");
    }
    return text.toString();
  }

  @Override
  public List<Fact> facts(String peer) {
    List<Fact> facts = new ArrayList<>();
    for (int part = peers.indexOf(peer); part < graph.parts(); part += peers.size()) {
      Value id = Value.of(part);
      facts.add(new Fact("part", List.of(id)));
      if (dice.chance(badShare)) {
        facts.add(new Fact("bad", List.of(id)));
      }
      for (int child : graph.children(part)) {
        String maker = flaws.strangers() && dice.chance(0.03) ? GHOST : maker(child);
        facts.add(new Fact("bom", List.of(id, Value.of(child), Value.of(maker))));
      }
    }
    return facts;
  }

  @Override
  public String query() {
    String text =
        flaws.paradoxes() && dice.chance(0.5)
            ? dice.pick("?- win@$a($A).", "?- win@$a(P).", "?- bom@$a(P, C, S), not win@S(C).")
            : dice.pick(
                onlyWalks ? WALKS : isLongRing() || dice.chance(0.5) ? AUDITS : WIDE_AUDITS);
    int first = dice.chance(0.5) ? 0 : dice.below(graph.parts());
    int second = dice.below(graph.parts());
    var seeds = new StringBuilder();
    dice.shuffled(IntStream.range(0, graph.parts()).boxed().toList()).stream()
        .limit(dice.magnitude(2, 100))
        .forEach(part -> seeds.append("seed(%d, %s). ".formatted(part, maker(part))));
    return text.replace("$seeds", seeds)
        .replace("$A", Integer.toString(first))
        .replace("$a", maker(first))
        .replace("$B", Integer.toString(second))
        .replace("$b", maker(second));
  }

  private String maker(int part) {
    return peers.get(part % peers.size());
  }
}
