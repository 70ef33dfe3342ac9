package org.peerlog.bench.network;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The system calls that Java's library lacks: for network namespaces, and for a TUN device. */
final class Linux {
  private static final int O_RDONLY = 0;
  private static final int O_RDWR_NONBLOCK = 0x802;
  private static final int CLONE_NEWNET = 0x40000000;
  private static final long TUNSETIFF = 0x400454caL;
  private static final short IFF_TUN_NO_PI_MULTI_QUEUE = 0x1101;
  private static final int IFNAMSIZ = 16;
  private static final int IFREQ_BYTES = 40;
  private static final short POLLIN = 1;

  private static final MethodHandle OPEN = function("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = function("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle SETNS = function("setns", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle IOCTL =
      function("ioctl", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
  private static final MethodHandle READ =
      function("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle WRITE =
      function("write", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle PPOLL =
      function("ppoll", JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS);

  private Linux() {}

  /** Moves this thread into a process's network namespace. What it starts later follows it. */
  static void enterNetworkOf(long pid) throws IOException {
    int namespace = open("/proc/" + pid + "/ns/net", O_RDONLY);
    long result = call(() -> (int) SETNS.invokeExact(namespace, CLONE_NEWNET));
    var _ = call(() -> (int) CLOSE.invokeExact(namespace));
    if (result != 0) {
      throw new IOException("could not enter the emulated network; that needs root");
    }
  }

  /**
   * One queue of a network device whose outgoing packets we read, and whose incoming packets we
   * write. The kernel keeps each connection to one queue.
   */
  static final class Tun {
    private final int file = open("/dev/net/tun", O_RDWR_NONBLOCK);
    private final Arena arena = Arena.ofAuto();
    private final MemorySegment buffer = arena.allocate(1 << 16);
    private final MemorySegment pollRequest = arena.allocate(8, 4);
    private final MemorySegment timeout = arena.allocate(JAVA_LONG, 2);

    Tun(String name) throws IOException {
      MemorySegment request = arena.allocate(IFREQ_BYTES, 8);
      request.setString(0, name);
      request.set(JAVA_SHORT, IFNAMSIZ, IFF_TUN_NO_PI_MULTI_QUEUE);
      if (call(() -> (int) IOCTL.invokeExact(file, TUNSETIFF, request)) != 0) {
        throw new IOException("could not make a TUN device; that needs root");
      }
      pollRequest.set(JAVA_INT, 0, file);
      pollRequest.set(JAVA_SHORT, 4, POLLIN);
    }

    /** The next packet, or no bytes if none waits. */
    byte[] read() {
      long length = call(() -> (long) READ.invokeExact(file, buffer, buffer.byteSize()));
      var packet = new byte[(int) Math.max(0, length)];
      MemorySegment.copy(buffer, 0, MemorySegment.ofArray(packet), 0, packet.length);
      return packet;
    }

    void write(byte[] packet) {
      buffer.copyFrom(MemorySegment.ofArray(packet));
      var _ = call(() -> (long) WRITE.invokeExact(file, buffer, (long) packet.length));
    }

    /** Returns when a packet can be read, or after the given time, which is under a second. */
    void await(long nanos) {
      timeout.setAtIndex(JAVA_LONG, 1, nanos);
      var _ = call(() -> (int) PPOLL.invokeExact(pollRequest, 1L, timeout, MemorySegment.NULL));
    }
  }

  private static int open(String path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) call(() -> (int) OPEN.invokeExact(arena.allocateFrom(path), flags));
      if (file < 0) {
        throw new IOException("could not open " + path + "; an emulated network needs root");
      }
      return file;
    }
  }

  private interface Call {
    long run() throws Throwable;
  }

  private static long call(Call call) {
    try {
      return call.run();
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted") // tools/bench enables native access.
  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
