package org.peerlog.store.rocks.facts;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/** Gathers a page from the rests of one leading value, decoding only those that match a key. */
final class Matches {
  private final StoredIndex index;
  private final Value lead;
  private final byte @Nullable [] wanted;
  private final Value[] cells;
  private int rows;

  Matches(StoredIndex index, Value[] key, int mostRows) {
    this.index = index;
    this.lead = key[0];
    this.wanted = key.length > 1 ? encodeRest(key) : null;
    this.cells = new Value[mostRows * index.arity()];
  }

  void offer(ByteReader rests, int count) {
    for (int i = 0; i < count; i++) {
      if (wanted == null || rests.isAt(wanted)) {
        index.readRow(lead, rests, cells, rows++);
      } else {
        index.skipRest(rests);
      }
    }
  }

  Page page() {
    int length = rows * index.arity();
    return new Page(length == cells.length ? cells : Arrays.copyOf(cells, length), rows, null);
  }

  private static byte[] encodeRest(Value[] key) {
    var out = new ByteWriter(32);
    for (int i = 1; i < key.length; i++) {
      out.putValue(key[i]);
    }
    return out.toArray();
  }
}
