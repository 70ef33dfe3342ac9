package org.peerlog.copy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.peerlog.transport.Links;

/** Where copies with a small write wait for the next {@link GroupCommit}. */
final class GroupCommitQueue {
  /** More would save little more. */
  private static final int FULL = 8;

  private final CommitDelay delay;
  private final Executor pool;
  private final Links links;
  private List<Mailbox> waiting = new ArrayList<>();

  GroupCommitQueue(Duration longestWait, Executor pool, Links links) {
    this.delay = new CommitDelay(longestWait, System::nanoTime);
    this.pool = pool;
    this.links = links;
  }

  /**
   * Whether the next group commit will give the mailbox a turn; if not, the caller must wake it.
   *
   * @param lastAnsweredNanos when its copy last answered a write
   */
  synchronized boolean admits(Mailbox mailbox, long lastAnsweredNanos) {
    if (!delay.holds(lastAnsweredNanos)) {
      return false;
    }
    if (waiting.isEmpty() && !start(() -> GroupCommit.run(awaitDeparture(), links))) {
      return false;
    }
    waiting.add(mailbox);
    if (waiting.size() == FULL) {
      notifyAll();
    }
    return true;
  }

  /** Gives the mailboxes a turn together, now. */
  void dispatch(List<Mailbox> mailboxes) {
    if (!start(() -> GroupCommit.run(mailboxes, links))) {
      mailboxes.forEach(Mailbox::wake);
    }
  }

  private boolean start(Runnable groupCommit) {
    try {
      pool.execute(groupCommit);
      return true;
    } catch (RejectedExecutionException shutDown) {
      return false;
    }
  }

  private synchronized List<Mailbox> awaitDeparture() {
    try {
      while (waiting.size() < FULL && delay.remainingNanos() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, delay.remainingNanos());
      }
    } catch (InterruptedException _) {
      // Then it leaves early. The flag stays clear, since it would close the files that it syncs.
    }
    delay.ended();
    List<Mailbox> leaving = waiting;
    waiting = new ArrayList<>();
    return leaving;
  }
}
