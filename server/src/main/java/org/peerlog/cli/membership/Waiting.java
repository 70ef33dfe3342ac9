package org.peerlog.cli.membership;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Screen;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.TrustException;

/** Waits for a step that another person takes, which may be days away. */
final class Waiting {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  interface Attempt<T> {
    /** Null if there is nothing to report yet. */
    @Nullable T run() throws IOException;
  }

  private Waiting() {}

  /** Prints each new obstacle once. */
  static <T> T until(Attempt<T> attempt) throws InterruptedException {
    String reported = "";
    while (true) {
      try {
        T result = attempt.run();
        if (result != null) {
          return result;
        }
      } catch (InterruptedIOException e) {
        throw new InterruptedException(e.getMessage());
      } catch (IOException | ConfigException | TrustException e) {
        if (!reported.equals(e.getMessage())) {
          reported = String.valueOf(e.getMessage());
          Screen.note("Still waiting: " + reported);
        }
      }
      Thread.sleep(PAUSE);
    }
  }
}
