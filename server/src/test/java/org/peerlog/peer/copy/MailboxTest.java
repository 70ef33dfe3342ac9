package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.transport.Jobs;

class MailboxTest implements Mailbox.Owner, Jobs.Waker {
  private final List<String> steps = new ArrayList<>();
  private final Queue<Runnable> pool = new ArrayDeque<>();
  private final QuickTurns quick = new QuickTurns(pool::add);
  private boolean isSteady = true;

  MailboxTest() {
    quick.start((_, _) -> this);
  }

  @Test
  void anEventThatEndsItsTurnIsFlushedBeforeItsMemoryIsReleasedOrAnotherIsHandled() {
    var mailbox = new Mailbox(pool::add, quick, this);
    mailbox.post(() -> mailbox.endTurn(() -> steps.add("release")));
    mailbox.post(() -> steps.add("next"));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertThat(steps).containsExactly("flush", "release", "next", "flush");
  }

  @Test
  void aQuickTurnLeavesAnyOtherEventToThePoolAndKeepsTheOrder() {
    var mailbox = new Mailbox(pool::add, quick, this);
    mailbox.postQuick(() -> steps.add("show"));
    mailbox.post(() -> steps.add("entries"));
    mailbox.postQuick(() -> steps.add("show again"));
    var _ = quick.runTurn();
    assertThat(steps).containsExactly("show", "flush");
    pool.remove().run();
    assertThat(steps).containsExactly("show", "flush", "entries", "show again", "flush");
  }

  @Test
  void aQuickTurnLeavesAFlushThatWouldSyncToThePool() {
    new Mailbox(pool::add, quick, this).postQuick(() -> isSteady = false);
    var _ = quick.runTurn();
    assertThat(steps).isEmpty();
    pool.remove().run();
    assertThat(steps).containsExactly("flush");
  }

  @Test
  void quickTurnsGoToThePoolForAsLongAsTheirJobIsHeldUp() {
    var mailbox = new Mailbox(pool::add, quick, this);
    mailbox.postQuick(() -> steps.add("waiting"));
    quick.tick();
    quick.tick();
    pool.remove().run();
    mailbox.postQuick(() -> steps.add("later"));
    pool.remove().run();
    assertThat(steps).containsExactly("waiting", "flush", "later", "flush");

    var _ = quick.runTurn();
    mailbox.postQuick(() -> {});
    assertThat(pool).isEmpty();
  }

  @Override
  public void wake() {}

  @Override
  public long sleptNanos() {
    return 0;
  }

  @Override
  public boolean isSteady() {
    return isSteady;
  }

  @Override
  public boolean flush() {
    steps.add("flush");
    return false;
  }

  @Override
  public void crashed(Throwable bug) {
    throw new AssertionError(bug);
  }
}
