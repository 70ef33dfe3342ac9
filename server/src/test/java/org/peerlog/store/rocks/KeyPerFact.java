package org.peerlog.store.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A rival layout, at its best: a key for each fact and index, under a hashed prefix with a Bloom
 * filter, read by an iterator that is reused and never refreshed. It keeps no log.
 */
final class KeyPerFact implements StoreBenchmark.Subject {
  private static final int PREFIX = 5;

  private final List<RocksDB> copies = new ArrayList<>();
  private final List<RocksIterator> iterators = new ArrayList<>();
  private final ByteWriter out = new ByteWriter(128);
  private final byte[] found = new byte[128];
  private final ByteBuffer direct = ByteBuffer.allocateDirect(128);
  private long version;

  KeyPerFact(Path folder, int count) {
    NativeLibrary.load();
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setAllowFAllocate(false)
            .setMaxBackgroundJobs(4)
            .useFixedLengthPrefixExtractor(PREFIX)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockCache(new LRUCache(512 << 20))
                    .setWholeKeyFiltering(false)
                    .setFilterPolicy(new BloomFilter(10)));
    try {
      for (int copy = 0; copy < count; copy++) {
        copies.add(RocksDB.open(options, folder.resolve("p" + copy).toString()));
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  private ByteWriter prefix(int index, Value lead) {
    int hash = lead.hashCode() * 0x9e3779b9;
    out.clear();
    out.putByte(index).putByte(hash >> 24).putByte(hash >> 16).putByte(hash >> 8).putByte(hash);
    return out.putValue(lead);
  }

  @Override
  public void load(int copy, List<Value[]> rows) {
    version++;
    List<byte[]> keys = new ArrayList<>();
    for (Value[] row : rows) {
      keys.add(prefix(1, row[0]).putValue(row[1]).putValue(row[2]).putLong(version).toArray());
      keys.add(prefix(2, row[1]).putValue(row[0]).putValue(row[2]).putLong(version).toArray());
    }
    keys.sort(Arrays::compareUnsigned);
    try (var batch = new WriteBatch();
        var options = new WriteOptions().setSync(true).setMemtableInsertHintPerBatch(true)) {
      for (byte[] key : keys) {
        batch.put(key, new byte[0]);
      }
      copies.get(copy).write(options, batch);
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void loaded() {
    for (RocksDB db : copies) {
      try (var options = new org.rocksdb.FlushOptions()) {
        db.flush(options);
      } catch (RocksDBException e) {
        throw new IllegalStateException(e);
      }
      iterators.add(db.newIterator(new ReadOptions().setPrefixSameAsStart(true)));
    }
  }

  @Override
  public int lookUp(int copy, Value[] key) {
    RocksIterator iterator = iterators.get(copy);
    int length = prefix(1, key[0]).size();
    List<Value> cells = new ArrayList<>();
    for (iterator.seek(direct.clear().put(out.array(), 0, length).flip());
        iterator.isValid();
        iterator.next()) {
      var in = new ByteReader(found, length, iterator.key(found));
      if (!Arrays.equals(found, 0, length, out.array(), 0, length)) {
        break;
      }
      cells.add(in.getValue());
      cells.add(in.getValue());
    }
    return cells.size() / 2;
  }

  @Override
  public void close() {
    iterators.forEach(RocksIterator::close);
    copies.forEach(RocksDB::close);
  }
}
