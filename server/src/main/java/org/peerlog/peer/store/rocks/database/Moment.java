package org.peerlog.peer.store.rocks.database;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.Database.Call;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * What a database held at one moment, for a reader that takes many turns. Damage that it meets is a
 * {@link MalformedException}, and does not stop the store.
 */
public final class Moment implements AutoCloseable {
  private final Database database;
  private final Snapshot snapshot;
  private final ReadOptions options;

  Moment(Database database, Snapshot snapshot) {
    this.database = database;
    this.snapshot = snapshot;
    this.options = new ReadOptions().setFillCache(false).setSnapshot(snapshot);
  }

  /** As {@link Database#iterate}. */
  public <R extends @Nullable Object> R iterate(Call<RocksIterator, R> call) {
    return database.<R>iterate(options, iterator -> read(call, iterator));
  }

  /** As {@link Database#scan}. */
  public <R extends @Nullable Object> R scan(int indexId, Call<Cursor, R> call) {
    return database.<R>scan(indexId, options, cursor -> read(call, cursor));
  }

  private static <A, R extends @Nullable Object> R read(Call<A, R> call, A source)
      throws RocksDBException {
    try {
      return call.on(source);
    } catch (RocksDBException e) {
      if (StoreHealth.isDamage(e)) {
        throw new MalformedException("the checkpoint can't be read: " + e.getMessage());
      }
      throw e;
    }
  }

  void free(RocksDB db) {
    options.close();
    db.releaseSnapshot(snapshot);
  }

  @Override
  public void close() {
    database.release(this);
  }
}
