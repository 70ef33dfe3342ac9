package org.peerlog.peer.replication;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers one answer from each key of a {@link Roll}. It does no I/O: its owner sends the questions
 * that are {@link #due}, and brings the answers.
 *
 * <p>Invariant: the {@link #answers} all held at one instant. Otherwise a machine could answer, go
 * back in time, and be filled by one that has yet to answer. So every key is asked a second time
 * once all have answered, and the call starts over if any of them is another process by then.
 */
final class RollCall {
  final Roll roll;

  private final LongSupplier random;
  private Map<String, RollAnswer> round = new LinkedHashMap<>();

  /** The first round's answers, during the second. */
  private @Nullable Map<String, RollAnswer> firstRound;

  private @Nullable Map<String, RollAnswer> answers;
  private long question;
  private boolean isDue = true;

  RollCall(Roll roll, LongSupplier random) {
    this.roll = roll;
    this.random = random;
    answers = roll.keys().isEmpty() ? Map.of() : null;
  }

  /** By key. Null until a call has ended. */
  @Nullable Map<String, RollAnswer> answers() {
    return answers;
  }

  /** Those that have not answered in this round. */
  List<String> silent() {
    return roll.keys().stream().filter(key -> !round.containsKey(key)).toList();
  }

  /** The keys to ask now, each with the {@link #question}. */
  List<String> due() {
    List<String> keys = isDue ? silent() : List.of();
    isDue = false;
    return keys;
  }

  /** Random, and new in each round. An answer must repeat it. */
  long question() {
    if (question == 0) {
      question = random.getAsLong() | 1;
    }
    return question;
  }

  /** Questions get lost. A call that has ended is held again, since a disk may be put back. */
  void retry() {
    if (silent().isEmpty()) {
      beginRound(null);
    }
    isDue = true;
  }

  /** The caller has checked who sent it, and that it is from this round. */
  void take(String key, RollAnswer answer) {
    if (!silent().contains(key)) {
      return;
    }
    if (firstRound != null
        && firstRound.get(key) instanceof RollAnswer first
        && first.process() != answer.process()) {
      beginRound(null);
      return;
    }
    round.put(key, answer);
    if (!silent().isEmpty()) {
      return;
    }
    if (firstRound != null || round.size() == 1) {
      answers = round;
    } else {
      beginRound(round);
    }
  }

  private void beginRound(@Nullable Map<String, RollAnswer> first) {
    firstRound = first;
    round = new LinkedHashMap<>();
    question = 0;
    isDue = true;
  }
}
