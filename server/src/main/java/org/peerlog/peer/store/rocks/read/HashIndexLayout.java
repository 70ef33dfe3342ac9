package org.peerlog.peer.store.rocks.read;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Describes the file of one {@link HashIndex}. The hash of a leading value picks a bin, and the
 * directory says where each bin starts and ends.
 *
 * <pre>
 * file      = directory, bin...
 * directory = the position of each bin, and of the file's end
 * bin       = record..., checksum
 * record    = key's length, key, length of the rest, cell...
 * cell      = tag of an index, holding's length, holding
 * </pre>
 *
 * <p>The description is saved in the database and not in the file, and every checksum depends on
 * the file's random id and on the bin's number. So a damaged directory, a block of zeros, and a
 * file from another copy or another time all show as a bad checksum.
 *
 * @param version the one whose facts it has
 * @param indexes the ids of those that it has
 * @param storedBytes about how large they are in the database
 */
record HashIndexLayout(
    long id, long version, List<Integer> indexes, long storedBytes, int bins, long fileBytes) {
  /** To be raised with any change to the file, or to the hash. Files of others are built anew. */
  private static final int FORMAT = 1;

  String fileName() {
    return fileName(id);
  }

  static String fileName(long id) {
    return "%016x".formatted(id);
  }

  static long directoryBytes(int bins) {
    return Long.BYTES * (bins + 1L);
  }

  /** Which of some equal parts of the range of hashes has this one. */
  static int partOf(int hash, int parts) {
    return (int) ((Integer.toUnsignedLong(hash) * parts) >>> Integer.SIZE);
  }

  /** An integer must not find the text that has the same bytes, so the two have different tags. */
  static int tag(StoredIndex index, Value lead) {
    return 2 * index.id() + (lead instanceof Text ? 0 : 1);
  }

  static int checksum(long id, int bin, byte[] bytes, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) (checksum.getValue() ^ HashCommon.mix(id + bin));
  }

  static byte[] encode(List<HashIndexLayout> layouts) {
    var out = new ByteWriter(64).putVarint(FORMAT);
    for (HashIndexLayout layout : layouts) {
      out.putLong(layout.id).putVarint(layout.version).putVarint(layout.indexes.size());
      layout.indexes.forEach(out::putVarint);
      out.putVarint(layout.storedBytes).putVarint(layout.bins).putVarint(layout.fileBytes);
    }
    return out.toArray();
  }

  static List<HashIndexLayout> decode(byte[] bytes) {
    List<HashIndexLayout> layouts = new ArrayList<>();
    var in = new ByteReader(bytes);
    for (boolean isKnown = in.getInt() == FORMAT; isKnown && in.remaining() > 0; ) {
      long id = in.getLong();
      long version = in.getVarint();
      List<Integer> indexes = new ArrayList<>();
      for (int left = in.getCount(); left > 0; left--) {
        indexes.add(in.getInt());
      }
      layouts.add(
          new HashIndexLayout(id, version, indexes, in.getVarint(), in.getInt(), in.getVarint()));
    }
    return layouts;
  }
}
