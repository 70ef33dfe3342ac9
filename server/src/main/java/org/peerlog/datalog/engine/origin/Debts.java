package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The peers that a query has called, in any of its attempts, and that still owe it an answer.
 *
 * <p>Invariant: a debt ends only when its peer is heard from, or an attempt runs to its end without
 * it. So what is known does not depend on which attempt was last, or on how far that one has come.
 */
final class Debts {
  private static final int DEBT_BYTES = 96;

  /** For so long a new attempt is taken to be only repeating what earlier ones have done. */
  private static final long REPEAT_MILLIS = 700;

  private final Map<Integer, Debt> carried = new LinkedHashMap<>();

  /** The peers that have reported in an attempt that is over, and owed nothing at its end. */
  private final Set<Integer> answered = new HashSet<>();

  /** The peers with a copy that has said that it serves, since they were last found absent. */
  private final Set<Integer> returned = new HashSet<>();

  /** Replaces any other debt of that peer. */
  void foundAbsent(Debt debt) {
    carried.put(debt.peer(), debt);
    returned.remove(debt.peer());
  }

  void serves(int peer) {
    if (carried.containsKey(peer)) {
      returned.add(peer);
    }
  }

  boolean hasReturned(int peer) {
    return returned.contains(peer);
  }

  /** Whatever more it owes, the running attempt's ledger has. */
  void heardFrom(int peer) {
    if (!carried.isEmpty()) {
      carried.remove(peer);
    }
  }

  boolean hasAnswered(int peer) {
    return answered.contains(peer);
  }

  /** By the attempts that are over. */
  Stream<Integer> calledPeers() {
    return Stream.concat(answered.stream(), carried.keySet().stream());
  }

  List<Integer> absentPeers() {
    return carried.values().stream()
        .filter(debt -> debt.absence() != null)
        .map(Debt::peer)
        .toList();
  }

  /**
   * @param attempt the one that is running, if any
   * @param isForVerdict see {@link Attempt#awaited}
   */
  List<Debt> all(@Nullable Attempt attempt, long now, boolean isForVerdict) {
    Map<Integer, Debt> all = new LinkedHashMap<>(carried);
    if (attempt != null) {
      boolean isRepeating = now - attempt.startedAt < REPEAT_MILLIS;
      for (Debt debt : attempt.awaited(isForVerdict)) {
        all.merge(
            debt.peer(),
            isRepeating && answered.contains(debt.peer()) ? debt.asIncidental() : debt,
            (older, newer) -> older.isIncidental() ? newer : older);
      }
    }
    return new ArrayList<>(all.values());
  }

  /** Takes over what an attempt still lacked, before another starts. */
  void carryOver(Attempt attempt, long now) {
    List<Debt> owed =
        attempt.isSettled() ? attempt.absent() : all(attempt, now, /* isForVerdict= */ true);
    carried.clear();
    owed.forEach(debt -> carried.put(debt.peer(), debt));
    for (int peer : attempt.peersHeardFrom()) {
      if (carried.get(peer) instanceof Debt debt && !debt.isIncidental()) {
        answered.remove(peer);
      } else {
        answered.add(peer);
      }
    }
  }

  long memoryBytes() {
    long bytes = (long) DEBT_BYTES * (carried.size() + answered.size());
    for (Debt debt : carried.values()) {
      bytes += debt.absence() == null ? 0 : debt.absence().memoryBytes();
    }
    return bytes;
  }
}
