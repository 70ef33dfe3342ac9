package org.peerlog.acceptance.faults.check;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Span;
import org.peerlog.acceptance.faults.history.Write;
import org.peerlog.acceptance.faults.model.Change;
import org.peerlog.acceptance.faults.model.PeerState;

/**
 * One peer's versions, rebuilt from the writes that were sent to it. The cluster is believed on one
 * point only: which write of unknown outcome made a version that no acknowledgement names. Every
 * answer is held to this one lineage, so a version that changes its content is caught.
 */
final class Lineage {
  private final String peer;
  private final long start;
  private final Findings findings;
  private final TreeMap<Long, Write> makers = new TreeMap<>();
  private final List<PeerState> states = new ArrayList<>();

  /** The highest version that had been acknowledged by each moment. */
  private final TreeMap<Duration, Long> acknowledged = new TreeMap<>();

  Lineage(String peer, History.Start first, History history, Findings findings) {
    this.peer = peer;
    this.start = first.version();
    this.findings = findings;
    List<Write> writes =
        history.writes.stream()
            .filter(write -> write.peer().equals(peer))
            .sorted(comparing(write -> write.span().to()))
            .toList();
    acknowledged.put(first.acknowledgedAt(), start);
    writes.forEach(this::placeIfAcknowledged);
    placeTheUnclaimed(writes, history.unclaimed);
    makers.forEach(this::checkOrder);
    states.add(first.state());
    while (makers.get(start + states.size()) instanceof Write write) {
      states.add(states.getLast().after(write.change()));
    }
  }

  long acknowledgedBefore(Duration moment) {
    return acknowledged.lowerEntry(moment) instanceof Map.Entry<Duration, Long> last
        ? last.getValue()
        : 0;
  }

  /** Null if no known write made that version, or it had not yet been sent. */
  @Nullable PeerState at(long version, Span when) {
    boolean early = makers.get(version) instanceof Write write && when.precedes(write.span());
    return early ? null : at(version);
  }

  void check(History.Holdings held) {
    String copy = "%s on %s, at version %d,".formatted(peer, held.node(), held.version());
    var applied = new HashSet<String>();
    makers.forEach(
        (version, write) -> {
          if (write.change() instanceof Change.Facts && version <= held.version()) {
            applied.add(write.change().id());
          }
          if (write.result() instanceof Write.Acknowledged) {
            boolean kept =
                write.change() instanceof Change.Rules
                    ? version <= held.version()
                    : held.applied().contains(write.change().id());
            findings.check(Promise.DURABLE, kept, () -> copy + " lacks " + write);
          }
        });
    PeerState state = at(held.version());
    if (state != null) {
      applied.add(state.rules().id());
    }
    findings.check(
        Promise.DURABLE,
        state != null
            && held.applied().equals(applied)
            && held.approved().equals(state.approved())
            && held.links().equals(links(state)),
        () -> copy + " does not hold what the writes up to then add up to");
  }

  private @Nullable PeerState at(long version) {
    long index = version - start;
    return index >= 0 && index < states.size() ? states.get((int) index) : null;
  }

  private void placeIfAcknowledged(Write write) {
    findings.check(Promise.AVAILABLE, !(write.result() instanceof Write.Refused), write::toString);
    if (write.result() instanceof Write.Acknowledged(long version)) {
      Write rival = makers.put(version, write);
      findings.check(
          Promise.DURABLE, rival == null, () -> write + " was given the version of " + rival);
      long highest = acknowledged.lastEntry().getValue();
      acknowledged.put(write.span().to(), Math.max(highest, version));
    }
  }

  private void placeTheUnclaimed(List<Write> writes, Map<History.Version, Set<String>> unclaimed) {
    var unplaced = new HashMap<Set<String>, Write>();
    writes.stream()
        .filter(write -> !(write.result() instanceof Write.Acknowledged))
        .forEach(write -> unplaced.put(Set.of(write.change().id()), write));
    unclaimed.forEach(
        (version, ids) -> {
          if (version.peer().equals(peer)) {
            Write write = unplaced.remove(ids);
            findings.check(
                Promise.ONE_HISTORY,
                write != null,
                () -> version + " adds " + ids + ", which is not one write of unknown outcome");
            if (write != null) {
              makers.put(version.number(), write);
            }
          }
        });
  }

  private void checkOrder(long version, Write write) {
    long before = acknowledgedBefore(write.span().from());
    findings.check(
        Promise.ONE_HISTORY,
        version > before,
        () -> "%s made version %d, after %d was acknowledged".formatted(write, version, before));
    if (write.ifVersion().isPresent() || write.result() instanceof Write.Conflict) {
      findings.check(
          Promise.CONDITIONAL,
          write.ifVersion().orElse(-1) == version - 1
              && !(write.result() instanceof Write.Conflict),
          () -> "%s, for %s, made version %d".formatted(write, write.ifVersion(), version));
    }
  }

  private static Set<String> links(PeerState state) {
    return state.links().stream()
        .map(link -> String.join(" ", link.part(), link.component(), link.supplier()))
        .collect(toSet());
  }
}
