package org.peerlog.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class MailboxTest implements Mailbox.Owner {
  private final List<String> steps = new ArrayList<>();
  private final Queue<Runnable> pool = new ArrayDeque<>();

  @Test
  void anEventThatEndsItsTurnIsFlushedBeforeItsMemoryIsReleasedOrAnotherIsHandled() {
    var mailbox = new Mailbox(pool::add, this);
    mailbox.post(() -> mailbox.endTurn(() -> steps.add("release")));
    mailbox.post(() -> steps.add("next"));
    while (!pool.isEmpty()) {
      pool.remove().run();
    }
    assertThat(steps).containsExactly("flush", "release", "next", "flush");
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
