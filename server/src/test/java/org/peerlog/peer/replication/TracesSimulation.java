package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Write;
import org.peerlog.peer.replication.SimulatedStore.Image;

/**
 * Damages, deletes or turns back any files of either node, each by itself, but always leaves one
 * trace of the last write: a store, a note, or a witness. No copy may then serve without that write
 * until the owner gives it up, and no version may ever name a second state.
 */
final class TracesSimulation {
  private static final int EPISODES = 12;

  private record Files(Image disk, @Nullable CopyRecord record, Reached note) {}

  private enum Trace {
    STORE,
    NOTE,
    WITNESS
  }

  private final SplittableRandom random;
  private final Pair pair;
  private final List<SimulatedNode> nodes;
  private final List<List<Files>> past = List.of(new ArrayList<>(), new ArrayList<>());
  private final Map<Long, List<String>> states = new HashMap<>();
  private List<String> acknowledged = List.of();
  private int writes;
  private int losses;

  TracesSimulation(long seed) {
    random = new SplittableRandom(seed);
    pair = new Pair(random.nextBoolean() ? 1 : 1000, random);
    nodes = List.of(pair.primary, pair.replica);
  }

  /** Returns how often the owner gave writes up; throws if a promise is broken. */
  int run() {
    for (int episode = 0; episode < EPISODES; episode++) {
      for (int left = 1 + random.nextInt(3); left > 0; left--) {
        saveFiles();
        pair.save("w" + ++writes);
        acknowledged = Pair.latest(pair.primary);
        judge();
      }
      strike();
      if (!pair.primary.status().paired()) {
        giveUp();
      }
    }
    return losses;
  }

  private void saveFiles() {
    for (int i = 0; i < nodes.size(); i++) {
      SimulatedNode node = nodes.get(i);
      past.get(i).add(new Files(node.disk(), node.record, node.reached));
    }
  }

  private void strike() {
    SimulatedNode spared = oneOf(nodes);
    Trace trace = oneOf(List.of(Trace.values()));
    Reached witnessed = Reached.at(spared.reached.place(), spared.reached.placedAtMillis());
    for (int i = 0; i < nodes.size(); i++) {
      SimulatedNode node = nodes.get(i);
      List<Files> own = past.get(i);
      node.record =
          random.nextBoolean()
              ? oneOf(own).record
              : random.nextBoolean() ? null : CopyRecord.UNREADABLE;
      if (!node.equals(spared) || trace != Trace.NOTE) {
        node.reached =
            oneOf(List.of(node.reached, oneOf(own).note, Reached.NOTHING, Reached.UNREADABLE));
      }
      if (!node.equals(spared) || trace != Trace.STORE) {
        Image disk = random.nextInt(4) == 0 ? node.disk() : oneOf(own).disk;
        node.replaceDisk(
            oneOf(
                List.of(
                    disk, disk.asBackup(), disk.withoutLast(1), disk.setAside(0), Image.EMPTY)));
      }
    }
    spared.awaitsWitnesses = trace == Trace.WITNESS;
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    deliverAll();
    if (spared.awaitsWitnesses) {
      spared.returnedNotes.add(witnessed);
      spared.awaitsWitnesses = false;
      spared.regainPartner();
      spared.flush();
      deliverAll();
    }
    boolean isVouchedFor = nodes.stream().anyMatch(node -> node.reached.isKnown());
    check(
        trace != Trace.STORE || !isVouchedFor || pair.primary.status().paired(),
        "no write is lost, and yet %s",
        pair.primary.status());
  }

  /** By the runbook. */
  private void giveUp() {
    losses++;
    Image longest =
        pair.primary.store().lastVersion() < pair.replica.store().lastVersion()
            ? pair.replica.disk()
            : pair.primary.disk();
    pair.restartBoth(longest.asBackup(), Image.EMPTY);
    deliverAll();
    if (longest.entries().isEmpty()) {
      var _ = pair.send(Write.Rules.afresh("w" + ++writes));
      pair.settle();
    } else {
      pair.signToGoOn();
    }
    check(pair.primary.status().paired(), "the owner can't go on: %s", pair.primary.status());
    acknowledged = Pair.latest(pair.primary);
    judge();
    // A disk of the history that was given up would make a conflict.
    past.forEach(List::clear);
  }

  private void deliverAll() {
    while (!pair.isQuiet()) {
      pair.deliverNext();
      judge();
    }
  }

  private void judge() {
    for (SimulatedNode node : nodes) {
      check(
          !node.status().serving() || Pair.latest(node).equals(acknowledged),
          "%s is served after %s",
          node.disk().content(),
          acknowledged);
      if (node.status().serving()) {
        states.putIfAbsent(node.status().version(), acknowledged);
      }
      states.forEach(
          (version, state) ->
              check(
                  !(node.open(new Pin.AsOf(version))
                          instanceof Reading.Ready(SimulatedStore.View view))
                      || Pair.writesIn(view.content()).equals(state),
                  "version %d names a second state",
                  version));
    }
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
