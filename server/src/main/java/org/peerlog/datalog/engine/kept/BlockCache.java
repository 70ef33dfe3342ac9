package org.peerlog.datalog.engine.kept;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The last blocks that were read from segments' files. A reply's records lie together, and are
 * mostly wanted together, so this spares most system calls. Thread-safe.
 */
final class BlockCache {
  static final int BLOCK_BYTES = 4096;

  private final KeptFiles files;
  private final Block[] blocks;

  BlockCache(KeptFiles files, long bytes) {
    this.files = files;
    blocks = new Block[Math.clamp(bytes / BLOCK_BYTES, 1, 1 << 16)];
    for (int i = 0; i < blocks.length; i++) {
      blocks[i] = new Block();
    }
  }

  /** Fills the array from {@code at} on. Returns false if those bytes can't be had. */
  boolean read(Segment segment, int offset, byte[] into, int at, DiskReads reads) {
    for (int done = 0; at + done < into.length; ) {
      int within = (offset + done) % BLOCK_BYTES;
      int start = offset + done - within;
      int length = Math.min(into.length - at - done, BLOCK_BYTES - within);
      long slot = HashCommon.mix(segment.serial) + start / BLOCK_BYTES;
      Block block = blocks[Math.floorMod(slot, blocks.length)];
      synchronized (block) {
        if (!block.holds(segment, start, within + length, reads)) {
          return false;
        }
        System.arraycopy(block.bytes, within, into, at + done, length);
      }
      done += length;
    }
    return true;
  }

  private final class Block {
    byte[] bytes = {};
    long serial;
    int start;
    int length;

    /** Reads it if need be. */
    boolean holds(Segment segment, int wantedStart, int wantedLength, DiskReads reads) {
      if (serial != segment.serial || start != wantedStart || length < wantedLength) {
        int inFile = Math.min(BLOCK_BYTES, segment.written - wantedStart);
        if (inFile < wantedLength || !reads.allows(files, segment.file, wantedStart, inFile)) {
          return false;
        }
        bytes = bytes.length == 0 ? new byte[BLOCK_BYTES] : bytes;
        serial = segment.serial;
        start = wantedStart;
        length = files.read(segment.file, start, bytes, inFile) ? inFile : 0;
      }
      return length >= wantedLength;
    }
  }
}
