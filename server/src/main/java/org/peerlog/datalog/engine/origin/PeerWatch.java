package org.peerlog.datalog.engine.origin;

import java.util.List;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.origin.CoordinatorState.AwaitingPeer;
import org.peerlog.datalog.engine.origin.CoordinatorState.Running;
import org.peerlog.datalog.engine.wire.Message;

/** Tells the client whom a query waits for, and polls those peers until they are back. */
final class PeerWatch {
  /** The client is told whom the query waits for once nothing has moved for this long. */
  private static final long SLOW_MILLIS = 700;

  private final CoordinatorContext context;
  private final long query;
  private final RoutePlanner routePlanner;
  private final Blame blame;
  private final ResultCollector results;

  private final WaitNotices notices;

  /** When the query last got further. What a new attempt only repeats does not count. */
  private long movedAt;

  /** When to look next at whom the query waits for. */
  private long reviewWaitsAt;

  PeerWatch(
      CoordinatorContext context,
      long query,
      RoutePlanner routePlanner,
      Blame blame,
      ResultCollector results,
      AnswerListener listener,
      long startedAt) {
    this.context = context;
    this.query = query;
    this.routePlanner = routePlanner;
    this.blame = blame;
    this.results = results;
    notices = new WaitNotices(listener);
    movedAt = startedAt;
    reviewWaitsAt = startedAt + SLOW_MILLIS;
  }

  long reviewsAt() {
    return reviewWaitsAt;
  }

  void heard(Attempt attempt, List<Message.PeerWork> peers, int attempts) {
    if (isNews(attempt, peers, attempts)) {
      movedAt = context.nowMillis();
    }
    if (notices.isWaiting()) {
      notices.heardFrom(peers.stream().map(work -> blame.nameOf(work.peer())).toList());
    }
  }

  private boolean isNews(Attempt attempt, List<Message.PeerWork> peers, int attempts) {
    return attempts == 1
        || context.nowMillis() - attempt.startedAt >= SLOW_MILLIS
        || peers.stream().anyMatch(work -> !blame.debts.hasAnswered(work.peer()));
  }

  /** Returns false for the reply to a poll from before the latest attempt. */
  boolean serves(int node, Message.Serving serving, int attempts) {
    if ((int) serving.attempt() != attempts) {
      return false;
    }
    if (context.directory().peer((int) (serving.attempt() >> Integer.SIZE)) instanceof Peer peer
        && peer.livesOn(node)) {
      blame.debts.serves(peer.id());
      routePlanner.copyServes(peer.id(), node);
    }
    return true;
  }

  void notServing(int node, Message.NotServing copies) {
    for (int id : copies.peers()) {
      if (context.directory().peer(id) instanceof Peer peer && peer.livesOn(node)) {
        routePlanner.notServing(peer, node, context.nowMillis());
      }
    }
  }

  void attemptSettled() {
    notices.waitFor(blame.waits(null));
  }

  /** What was absent or cut off is polled while attempts go on too, so that reasons stay true. */
  void review(CoordinatorState state, int attempts, long now) {
    boolean isSlow = now - movedAt >= SLOW_MILLIS;
    reviewWaitsAt = (isSlow ? now : movedAt) + SLOW_MILLIS;
    if (isSlow) {
      notices.waitFor(blame.waits(state instanceof Running(Attempt attempt) ? attempt : null));
    }
    if (!(state instanceof AwaitingPeer)) {
      pollAbsent(attempts);
      routePlanner.peersWithUnavailableCopies().forEach(peer -> poll(peer, attempts));
    }
    routePlanner.forEachReportedCut(
        now,
        (reporter, silent) ->
            results.addFrame(context.send(reporter, new Message.LinkPoll(query, silent))));
  }

  void pollAbsent(int attempts) {
    blame.debts.absentPeers().forEach(peer -> poll(peer, attempts));
  }

  /** A node may be up long before its copy serves, and a poll costs less than a whole attempt. */
  private void poll(int id, int attempts) {
    if (context.directory().peer(id) instanceof Peer peer) {
      long number = (long) id << Integer.SIZE | attempts;
      for (int node : peer.nodes()) {
        if (!context.health().isDown(node, context.nowMillis())) {
          results.addFrame(context.send(node, new Message.Poll(query, number, id)));
        }
      }
    }
  }
}
