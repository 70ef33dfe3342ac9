package org.peerlog.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;

/**
 * Ends a command that has run out of memory, with a message and {@link Exit#FAILED}.
 *
 * <p>Catching the error is not enough: one that strikes a thread of the HTTP client can leave the
 * command waiting for ever. The JVM's own exit has the code 3, which here means "incomplete". But
 * the JVM clears every soft reference before it gives up, and the launcher tells it to clear none
 * sooner.
 */
public final class MemoryAlarm {
  static final String MESSAGE =
      "this command ran out of memory; give it more, as with PEERLOG_JAVA_OPTS=-Xmx4g";

  /** Freed just as the alarm goes off, which leaves it room to act. */
  private static final int RESERVE_BYTES = 256 << 10;

  private MemoryAlarm() {}

  /** Does nothing unless the launcher has asked for it, which it does not for a node. */
  public static void arm() {
    // With it, a command that runs out of memory fails, and neither hangs nor seems incomplete.
    // That gain has no figure. It is off because it needs a JVM option that only the launcher adds,
    // and the launcher turns it on for each command but `node` and `train`. See
    // journal/bugs/B43-out-of-memory-exits-as-incomplete.md.
    if (Boolean.getBoolean("peerlog.memory-alarm")) {
      // Halting must not have to load a class. Adding a hook loads the one that it needs.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> {}));
      Thread.ofPlatform().daemon().name("memory-alarm").start(MemoryAlarm::await);
    }
  }

  private static void await() {
    byte[] message = ("peerlog: " + MESSAGE + "\n").getBytes(UTF_8);
    var err = new FileOutputStream(FileDescriptor.err);
    var cleared = new ReferenceQueue<byte[]>();
    var reserve = new SoftReference<>(new byte[RESERVE_BYTES], cleared);
    try {
      cleared.remove();
      err.write(message);
    } catch (InterruptedException | IOException _) {
      // Nothing interrupts this thread, and the exit code says enough without the message.
    } finally {
      Reference.reachabilityFence(reserve);
      Runtime.getRuntime().halt(Exit.FAILED);
    }
  }
}
