package org.peerlog.peer.replication;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.List;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;

/** Remembers what clients have been told, and holds every later answer and disk to it. */
final class Witness {
  /** The longest history that any client has been shown. */
  private List<String> seen = List.of();

  private long acknowledged;

  /** The highest version that a query has been given without asking for it. */
  private long offered;

  void acknowledged(long version, String write, List<String> primarysDisk) {
    check(
        version <= primarysDisk.size() && primarysDisk.get((int) version - 1).equals(write),
        "%s was acknowledged as version %d, but the primary has %s",
        write,
        version,
        primarysDisk);
    saw(primarysDisk.subList(0, (int) version));
    acknowledged = Math.max(acknowledged, version);
  }

  /** A version's content never changes once it has been seen. */
  void saw(List<String> history) {
    int common = Math.min(seen.size(), history.size());
    check(
        seen.subList(0, common).equals(history.subList(0, common)),
        "a client saw %s, and later %s",
        seen,
        history);
    if (history.size() > seen.size()) {
      seen = history;
    }
  }

  /** Promise 1, and more: what was merely read is on every disk that has not been tampered with. */
  void checkDurable(List<String> disk) {
    check(
        disk.size() >= seen.size() && disk.subList(0, seen.size()).equals(seen),
        "clients saw %s, but a sound disk has %s",
        seen,
        disk);
  }

  /** Promise 5: a copy that answers at all has every acknowledged write. */
  void query(SimulatedNode node, long anyVersion) {
    if (!(node.open(new Pin.Latest()) instanceof Reading.Ready latest)) {
      check(!node.status().serving(), "a serving copy did not answer");
      check(
          node.open(new Pin.Served(0)) instanceof Reading.Unavailable,
          "a copy answered before it was serving");
      return;
    }
    long version = latest.snapshot().version();
    check(
        version >= acknowledged,
        "read version %d after %d was acknowledged",
        version,
        acknowledged);
    saw(content(latest));
    offered = Math.max(offered, version);
    Reading repeat = node.open(new Pin.AsOf(offered));
    check(
        repeat instanceof Reading.Ready, "an answer at %d can't be repeated: %s", offered, repeat);

    Reading failover = node.open(new Pin.Served(seen.size()));
    check(failover instanceof Reading.Ready, "a served version got %s at the other copy", failover);
    saw(content((Reading.Ready) failover));

    switch (node.open(new Pin.AsOf(anyVersion))) {
      case Reading.Ready ready -> saw(content(ready));
      case Reading.VersionGone gone ->
          check(anyVersion > seen.size() || isSkipped(anyVersion), "%s, yet it was seen", gone);
      case Reading.Unavailable _ -> check(anyVersion > version, "%d is readable", anyVersion);
    }
  }

  /** It has no write, and neither has the next, so it was never the latest. */
  private boolean isSkipped(long version) {
    return version > 0
        && version < seen.size()
        && seen.subList((int) version - 1, (int) version + 1).equals(List.of("", ""));
  }

  int newestSeen() {
    return seen.size();
  }

  private static List<String> content(Reading.Ready ready) {
    return ((SimulatedStore.View) ready.snapshot()).content();
  }
}
