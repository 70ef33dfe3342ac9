package org.peerlog.peer.replication;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.replication.ReplicationMessage.AskLatest;
import org.peerlog.peer.replication.ReplicationMessage.Latest;

/**
 * Lets a copy that writes may skip find out whether it is up to date, by asking the other copies
 * for their latest version. It is Raft's read index, and trusts no clock. It needs only the {@link
 * View} that its copy last published, so long work on the store holds up no read. Its host calls it
 * from one thread at a time: some events, then {@link #flush}.
 *
 * <p>Invariant: a read is confirmed only by an answer to a question that was sent after the read
 * began. Every acknowledged write is shown by the primary and by one of the two replicas. So one
 * answer from either other copy is enough, if that copy has not restarted since it last caught up.
 */
public final class ReadIndex {
  /** How long a read waits for an answer, and for the versions that the answer names. */
  private static final int PATIENCE_TICKS = 20;

  /** As in {@link ReplicatorHost}. */
  public interface Host {
    void send(int node, byte[] frame);

    void probe(int node);

    long random();

    /** The last that was published, or null if the copy does not serve. */
    @Nullable View view();
  }

  /** What a serving copy shows. Any thread may use it. */
  public static final class View {
    private final Assignment assignment;
    private final Store store;
    private final Latest latest;
    private final boolean isPaired;

    View(Replicator copy, boolean isPaired) {
      this.isPaired = isPaired;
      assignment = copy.host.assignment();
      store = copy.store;
      latest =
          new Latest(
              copy.skippableUnder(),
              Position.at(copy.readable(), store),
              copy.safe(),
              store.forgotten().before());
    }

    private long placement() {
      return assignment.moves().present().stamp();
    }

    private boolean isWhole() {
      return latest.skippableUnder() == Roster.NO_STAMP;
    }

    private boolean isConfirmedBy(Latest answer) {
      return areWholeTogether(latest.skippableUnder(), answer.skippableUnder(), placement())
          && answer.shown().version() <= latest.shown().version()
          && answer.shown().isIn(store)
          && answer.forgottenBefore() <= latest.forgottenBefore();
    }
  }

  /** The reads that share one question. */
  private static final class Round {
    final List<Consumer<Boolean>> reads;
    final long placement;
    final List<Integer> silentNodes = new ArrayList<>(2);
    final List<Latest> answers = new ArrayList<>(2);
    int ticks;

    Round(List<Consumer<Boolean>> reads, long placement) {
      this.reads = List.copyOf(reads);
      this.placement = placement;
    }
  }

  private final Text peer;
  private final Host host;
  private final List<Consumer<Boolean>> unasked = new ArrayList<>();
  private final Map<Long, Round> rounds = new LinkedHashMap<>();
  private long askedUnder;
  private volatile long newestElsewhere;

  public ReadIndex(Text peer, Host host) {
    this.peer = peer;
    this.host = host;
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

  /** The read is told whether this copy shows every write that has been acknowledged by now. */
  public void add(Consumer<Boolean> read) {
    unasked.add(read);
  }

  /**
   * The newest version that another copy has said is on two disks, and so may have been read. From
   * any thread.
   */
  public long newestElsewhere() {
    return newestElsewhere;
  }

  /**
   * Takes a frame that {@link FrameHeaders#isOfReadIndex}, from another copy's node.
   *
   * @throws MalformedException if it can't be decoded; nothing has changed
   */
  public void received(int node, byte[] bytes) {
    ReplicationFrame frame = ReplicationFrame.decode(bytes);
    long question = frame.reconciliation();
    if (frame.message() instanceof AskLatest(long placement)) {
      send(
          node,
          question,
          host.view() instanceof View view && placement == view.placement()
              ? view.latest
              : new ReplicationMessage.NotServing());
    } else if (rounds.get(question) instanceof Round round
        && round.silentNodes.remove(Integer.valueOf(node))
        && frame.message() instanceof Latest latest) {
      round.answers.add(latest);
    }
  }

  public void lost(int node) {
    rounds.values().forEach(round -> round.silentNodes.remove(Integer.valueOf(node)));
  }

  public void tick() {
    for (Round round : rounds.values()) {
      round.ticks++;
      round.silentNodes.forEach(host::probe);
    }
  }

  public boolean isIdle() {
    return rounds.isEmpty() && unasked.isEmpty();
  }

  /** Asks for the new reads, and tells those whose outcome is known. */
  public void flush() {
    if (!(host.view() instanceof View view)) {
      abandon();
      return;
    }
    if (!unasked.isEmpty()) {
      ask(view);
    }
    for (Iterator<Round> each = rounds.values().iterator(); each.hasNext(); ) {
      Round round = each.next();
      boolean hasMoved = round.placement != view.placement();
      boolean isConfirmed =
          view.isWhole() || (!hasMoved && round.answers.stream().anyMatch(view::isConfirmedBy));
      if (isConfirmed || hasMoved || isHopeless(round, view)) {
        each.remove();
        for (Latest answer : round.answers) {
          if (answer.safeVersion() > newestElsewhere) {
            newestElsewhere = answer.safeVersion();
          }
        }
        round.reads.forEach(read -> read.accept(isConfirmed));
      }
    }
  }

  /** Refuses every read that waits. */
  public void abandon() {
    rounds.values().forEach(round -> unasked.addAll(round.reads));
    rounds.clear();
    unasked.forEach(read -> read.accept(false));
    unasked.clear();
  }

  private void ask(View view) {
    if (askedUnder != view.placement()) {
      askedUnder = view.placement();
      newestElsewhere = 0; // The owner may have given those versions up, or their copy.
    }
    var round = new Round(unasked, view.placement());
    unasked.clear();
    long question = host.random();
    rounds.put(question, round);
    if (!view.isWhole()) {
      for (Assignment.Other other : view.assignment.others()) {
        host.probe(other.node()); // So that a cut shows, even if the other copy answers.
        round.silentNodes.add(other.node());
        send(other.node(), question, new AskLatest(view.placement()));
      }
    }
  }

  private void send(int node, long question, ReplicationMessage message) {
    host.send(node, new ReplicationFrame(peer, question, message).encode());
  }

  /** A copy that is in step with its primary is about to get what it lacks. */
  private static boolean isHopeless(Round round, View view) {
    return round.ticks >= PATIENCE_TICKS
        || (round.silentNodes.isEmpty() && (round.answers.isEmpty() || !view.isPaired));
  }
}
