package org.peerlog.peer.store.rocks.database;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Walks the keys of some column families in order, as if they were one. No key may be in two of
 * them. Where RocksDB's iterator would seem to end at an error, this throws.
 */
public final class Cursor {
  private final List<RocksIterator> iterators;

  /** The key that each iterator is at, or null at its end. */
  private final byte[] @Nullable [] keys;

  private int least;

  Cursor(List<RocksIterator> iterators) {
    this.iterators = iterators;
    this.keys = new byte[iterators.size()][];
  }

  public void seek(byte[] from) throws RocksDBException {
    for (int i = 0; i < keys.length; i++) {
      iterators.get(i).seek(from);
      readKey(i);
    }
    chooseLeast();
  }

  public void next() throws RocksDBException {
    iterators.get(least).next();
    readKey(least);
    chooseLeast();
  }

  public boolean isValid() {
    return keys[least] != null;
  }

  public boolean isAt(byte[] prefix) {
    return isValid() && MetadataKeys.startsWith(key(), prefix);
  }

  public byte[] key() {
    return requireNonNull(keys[least]);
  }

  public byte[] value() {
    return iterators.get(least).value();
  }

  private void readKey(int i) throws RocksDBException {
    keys[i] = Database.isValid(iterators.get(i)) ? iterators.get(i).key() : null;
  }

  private void chooseLeast() {
    for (int i = 0; i < keys.length; i++) {
      if (keys[i] != null
          && (!isValid() || (i != least && Arrays.compareUnsigned(keys[i], key()) < 0))) {
        least = i;
      }
    }
  }
}
