package org.peerlog.store.rocks.cached;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.store.cache.Cached;
import org.peerlog.store.rocks.facts.Scan;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/**
 * The facts of some range of an index, at one version.
 *
 * @param cells the rows one after another, each in declared order
 * @param resume where the range ends; null if it goes to the end of the scan
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ScannedPage(long version, Value[] cells, int rows, byte @Nullable [] resume) {
  public static ScannedPage of(Scan scan, StoredIndex index, long version) {
    return new ScannedPage(version, scan.cells(index), scan.facts().size(), scan.resume());
  }

  static ScannedPage decode(Cached cached, StoredIndex index) {
    var in = new ByteReader(cached.array(), cached.offset(), cached.array().length);
    long version = in.getVarint();
    int rows = in.getInt();
    byte[] resume = in.getBytes();
    var cells = new Value[rows * index.arity()];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = in.getValue();
    }
    return new ScannedPage(version, cells, rows, resume.length == 0 ? null : resume);
  }

  byte[] encode() {
    var out = new ByteWriter(64 + 16 * cells.length).putVarint(version).putVarint(rows);
    out.putBytes(resume == null ? new byte[0] : resume);
    for (Value cell : cells) {
      out.putValue(cell);
    }
    return out.toArray();
  }

  /** The same range at another version, at which only these leading values have other facts. */
  ScannedPage patched(StoredIndex index, long otherVersion, Map<Value, Page> changed) {
    if (changed.isEmpty()) {
      return new ScannedPage(otherVersion, cells, rows, resume);
    }
    List<Value> old = Arrays.asList(cells);
    List<Value> patched = new ArrayList<>(cells.length);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (!changed.containsKey(index.lead(cells, row))) {
        patched.addAll(old.subList(row * index.arity(), (row + 1) * index.arity()));
        count++;
      }
    }
    for (Page page : changed.values()) {
      patched.addAll(Arrays.asList(page.cells()));
      count += page.rows();
    }
    return new ScannedPage(otherVersion, patched.toArray(Value.NONE), count, resume);
  }
}
