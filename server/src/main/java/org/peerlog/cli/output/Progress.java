package org.peerlog.cli.output;

import java.time.Duration;
import java.util.Locale;

/**
 * Says how far a long load or walk has come: in one line on a terminal, and now and then in a log.
 */
public final class Progress implements AutoCloseable {
  private static final String CLEAR_LINE = "\r\u001b[K";

  private final long gapNanos = Duration.ofSeconds(Screen.errIsTerminal() ? 1 : 10).toNanos();
  private long shownAtNanos = System.nanoTime();
  private boolean isOnScreen;

  /**
   * @param total 0 if it is not known
   */
  public synchronized void show(String phase, long done, long total) {
    if (System.nanoTime() - shownAtNanos < gapNanos) {
      return;
    }
    shownAtNanos = System.nanoTime();
    String line = Screen.harmless(phase);
    if (total > 0) {
      line += String.format(Locale.ROOT, ": %,d of %s", done, Screen.count(total, "row"));
    } else if (done > 0) {
      line += ": " + Screen.count(done, "row");
    }
    if (Screen.errIsTerminal()) {
      Screen.ERR.print(CLEAR_LINE + line);
      Screen.ERR.flush();
      isOnScreen = true;
    } else {
      Screen.note(line);
    }
  }

  @Override
  public void close() {
    clear();
  }

  synchronized void clear() {
    if (isOnScreen) {
      Screen.ERR.print(CLEAR_LINE);
      Screen.ERR.flush();
      isOnScreen = false;
    }
  }
}
