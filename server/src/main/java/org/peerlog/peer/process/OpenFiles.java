package org.peerlog.peer.process;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * The process's file descriptors. Clients get at most a half, connections that are not yet counted
 * a sixteenth, and handshakes of links an eighth. So strangers always leave some for the stores.
 */
public final class OpenFiles {
  private OpenFiles() {}

  /**
   * The limit on open files divided by {@code divisor}, but at least 1 and at most {@code most}.
   */
  public static int share(int divisor, int most) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? Math.clamp(unix.getMaxFileDescriptorCount() / divisor, 1, most)
        : most;
  }

  /** Neither Java nor RocksDB gives an error's number, so these are EMFILE and ENFILE in words. */
  public static boolean isShortage(@Nullable String message) {
    return message != null
        && (message.contains("Too many open files")
            || message.contains("No file descriptors available"));
  }
}
