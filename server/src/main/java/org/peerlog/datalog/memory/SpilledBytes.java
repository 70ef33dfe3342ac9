package org.peerlog.datalog.memory;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes that wait on the disk. Its methods wait for the disk, so no event loop may call them.
 *
 * <p>Invariant: a read gives the bytes that were last written, or throws {@link
 * MemoryLimitException}, as for any failure of that disk. The checksums stay on the heap.
 */
public final class SpilledBytes {
  /** A read of a few bytes checks so many, which the kernel fetches anyway. */
  private static final int SECTOR_BYTES = 4 << 10;

  private final SpillSpace.Extent extent;
  private final int length;
  private final int[] checksums;

  private SpilledBytes(SpillSpace.Extent extent, byte[] bytes, int length) {
    this.extent = extent;
    this.length = length;
    checksums = new int[Math.ceilDiv(length, SECTOR_BYTES)];
    note(bytes);
  }

  /** Null if the area has no room. */
  static @Nullable SpilledBytes store(SpillSpace.Area area, byte[] bytes, int length) {
    return area.store(ByteBuffer.wrap(bytes, 0, length)) instanceof SpillSpace.Extent extent
        ? new SpilledBytes(extent, bytes, length)
        : null;
  }

  public byte[] read(int from, int to) {
    int start = from / SECTOR_BYTES * SECTOR_BYTES;
    var bytes = new byte[Math.min(Math.ceilDiv(to, SECTOR_BYTES) * SECTOR_BYTES, length) - start];
    extent.read(start, ByteBuffer.wrap(bytes));
    for (int at = 0; at < bytes.length; at += SECTOR_BYTES) {
      if (checksum(bytes, at, bytes.length) != checksums[(start + at) / SECTOR_BYTES]) {
        throw MemoryLimitException.nodeIsFull();
      }
    }
    return bytes.length == to - from ? bytes : Arrays.copyOfRange(bytes, from - start, to - start);
  }

  /** With as many bytes as it has. */
  void replace(byte[] bytes) {
    extent.write(0, ByteBuffer.wrap(bytes, 0, length));
    note(bytes);
  }

  private void note(byte[] bytes) {
    Arrays.setAll(checksums, sector -> checksum(bytes, sector * SECTOR_BYTES, length));
  }

  private static int checksum(byte[] bytes, int from, int end) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, Math.min(SECTOR_BYTES, end - from));
    return (int) checksum.getValue();
  }
}
