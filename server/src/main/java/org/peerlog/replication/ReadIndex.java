package org.peerlog.replication;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.peerlog.directory.Roster;
import org.peerlog.replication.ReplicationMessage.AskLatest;
import org.peerlog.replication.ReplicationMessage.Latest;

/**
 * Lets a copy that writes may skip find out whether it is up to date, by asking the other copies
 * for their latest version. It is Raft's read index, and trusts no clock.
 *
 * <p>Invariant: a read is confirmed only by an answer to a question that was sent after the read
 * began. Every acknowledged write is shown by the primary and by one of the two replicas. So one
 * answer from either other copy is enough, if that copy has not restarted since it last caught up.
 */
final class ReadIndex {
  /** How long a read waits for an answer, and for the versions that the answer names. */
  private static final int PATIENCE_TICKS = 20;

  /** The reads that share one question. */
  private static final class Round {
    final List<Consumer<Boolean>> reads;
    final List<Integer> silentNodes = new ArrayList<>(2);
    final List<Latest> answers = new ArrayList<>(2);
    int ticks;

    Round(List<Consumer<Boolean>> reads) {
      this.reads = List.copyOf(reads);
    }
  }

  private final Replicator copy;
  private final List<Consumer<Boolean>> unasked = new ArrayList<>();
  private final List<Consumer<Boolean>> unaskedOfPrimary = new ArrayList<>();
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private long newestElsewhere;

  ReadIndex(Replicator copy) {
    this.copy = copy;
  }

  /**
   * Whether two serving copies have every acknowledged write between them.
   *
   * @param one a {@link LogSummary#skippableUnder}, as is {@code other}
   */
  static boolean areWholeTogether(long one, long other, long presentStamp) {
    return one == Roster.NO_STAMP
        || other == Roster.NO_STAMP
        || one == other
        || one == presentStamp
        || other == presentStamp;
  }

  void add(boolean asksOnlyPrimary, Consumer<Boolean> read) {
    (asksOnlyPrimary ? unaskedOfPrimary : unasked).add(read);
  }

  /** The newest version that another copy has said is on two disks, and so may have been read. */
  long newestElsewhere() {
    return newestElsewhere;
  }

  void answer(int node, long question, AskLatest asked) {
    boolean mayVouch = copy.isServing() && asked.placement() == copy.stamping.present();
    copy.send(
        node,
        question,
        mayVouch
            ? new Latest(
                copy.skippableUnder(),
                Position.at(copy.readable(), copy.store),
                copy.safe(),
                copy.store.forgotten().before())
            : new ReplicationMessage.NotServing());
  }

  void take(int node, long question, ReplicationMessage answer) {
    if (rounds.get(question) instanceof Round round
        && round.silentNodes.remove(Integer.valueOf(node))
        && answer instanceof Latest latest) {
      round.answers.add(latest);
    }
  }

  void lost(int node) {
    rounds.values().forEach(round -> round.silentNodes.remove(Integer.valueOf(node)));
  }

  void tick() {
    for (Round round : rounds.values()) {
      round.ticks++;
      round.silentNodes.forEach(copy.host::probe);
    }
  }

  boolean isIdle() {
    return rounds.isEmpty() && unasked.isEmpty() && unaskedOfPrimary.isEmpty();
  }

  /** Asks for the new reads, and tells those whose outcome is known. */
  void flush() {
    List<Assignment.Other> others = copy.host.assignment().others();
    ask(unasked, others);
    ask(unaskedOfPrimary, others.subList(0, 1));
    for (Iterator<Round> each = rounds.values().iterator(); each.hasNext(); ) {
      Round round = each.next();
      boolean isConfirmed =
          copy.isServing() && (copy.isWhole() || round.answers.stream().anyMatch(this::confirms));
      if (isConfirmed || isHopeless(round)) {
        each.remove();
        round.answers.forEach(
            answer -> newestElsewhere = Math.max(newestElsewhere, answer.safeVersion()));
        copy.later(() -> round.reads.forEach(read -> read.accept(isConfirmed)));
      }
    }
  }

  void abandon() {
    rounds.values().forEach(round -> unasked.addAll(round.reads));
    rounds.clear();
    unasked.addAll(unaskedOfPrimary);
    unaskedOfPrimary.clear();
    unasked.forEach(read -> copy.later(() -> read.accept(false)));
    unasked.clear();
  }

  private void ask(List<Consumer<Boolean>> reads, List<Assignment.Other> whom) {
    if (reads.isEmpty()) {
      return;
    }
    var round = new Round(reads);
    reads.clear();
    long question = copy.host.random();
    rounds.put(question, round);
    if (copy.isServing() && !copy.isWhole()) {
      for (Assignment.Other other : whom) {
        copy.host.probe(other.node()); // So that a cut shows, even if the other copy answers.
        round.silentNodes.add(other.node());
        copy.send(other.node(), question, new AskLatest(copy.stamping.present()));
      }
    }
  }

  private boolean confirms(Latest answer) {
    return areWholeTogether(copy.skippableUnder(), answer.skippableUnder(), copy.stamping.present())
        && answer.shown().version() <= copy.readable()
        && answer.shown().isIn(copy.store)
        && answer.forgottenBefore() <= copy.store.forgotten().before();
  }

  /** A copy that is in step with its primary is about to get what it lacks. */
  private boolean isHopeless(Round round) {
    return !copy.isServing()
        || round.ticks >= PATIENCE_TICKS
        || (round.silentNodes.isEmpty()
            && (round.answers.isEmpty() || copy.partners.stream().noneMatch(Partner::isPaired)));
  }
}
