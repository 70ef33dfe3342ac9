package org.peerlog.peer.store.rocks.read;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells Linux which bytes of a file will be read next, so that the disk fetches many at once.
 * Nothing is read through it, so a hint that fails, or comes after it is closed, does no harm.
 */
final class ReadAhead implements AutoCloseable {
  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int WILL_NEED = 3;
  private static final MethodHandle OPEN =
      function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle ADVISE =
      function(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final int descriptor;

  private ReadAhead(int descriptor) {
    this.descriptor = descriptor;
  }

  /** On Linux only. Null if the file can't be opened. */
  static @Nullable ReadAhead of(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      int opened =
          (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_AND_CLOSE_ON_EXEC);
      return opened < 0 ? null : new ReadAhead(opened);
    } catch (Throwable e) {
      throw unexpected(e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access, for RocksDB too.
  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }

  void announce(long from, long length) {
    try {
      int _ = (int) ADVISE.invokeExact(descriptor, from, length, WILL_NEED);
    } catch (Throwable e) {
      throw unexpected(e);
    }
  }

  /** Once only. */
  @Override
  public void close() {
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw unexpected(e);
    }
  }

  private static Error unexpected(Throwable cause) {
    return cause instanceof Error error ? error : new LinkageError("a call of libc failed", cause);
  }
}
