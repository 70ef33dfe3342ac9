package org.peerlog.datalog.engine;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Message;

/** Whether a message is of the same attempt as the first that was tested. */
final class FirstAttempt implements Predicate<Message> {
  private @Nullable Long id;

  @Override
  public boolean test(Message message) {
    if (id == null) {
      id = message.attempt();
    }
    return id == message.attempt();
  }
}
