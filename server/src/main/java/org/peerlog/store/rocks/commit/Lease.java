package org.peerlog.store.rocks.commit;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Entry;
import org.peerlog.store.rocks.database.StoreFolder;

/**
 * One store's use of the commit log, from when a state is opened until it is closed or replaced.
 * Its random number is saved in the store's folder, and in each of its commits.
 *
 * <p>Invariant: a commit is replayed only into a folder that has its lease. A folder that has been
 * restored, rebuilt or rolled back may have reached the same version by another history.
 */
public final class Lease {
  /** Larger appends have a sync's worth of work in them anyway. */
  private static final int LARGEST_COMMIT_BYTES = 16 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  private final CommitLog log;
  private final String store;
  private final long number;

  private Lease(CommitLog log, String store, long number) {
    this.log = log;
    this.store = store;
    this.number = number;
  }

  /** The entries that follow a store's last version, and were committed under its last lease. */
  public static List<Entry> unapplied(CommitLog log, StoreFolder folder, long lastVersion)
      throws IOException {
    long lease = folder.readLease();
    List<Entry> entries = new ArrayList<>();
    for (Commit commit : log.commitsOf(log.nameOf(folder.root()))) {
      for (Entry entry : commit.entries()) {
        if (commit.lease() == lease && entry.version() == lastVersion + entries.size() + 1) {
          entries.add(entry);
        }
      }
    }
    return entries;
  }

  /** Gives up the folder's earlier commits, so all that is {@link #unapplied} must be synced. */
  public static Lease renew(CommitLog log, StoreFolder folder) throws IOException {
    var lease = new Lease(log, log.nameOf(folder.root()), RANDOM.nextLong() | 1);
    folder.writeLease(lease.number);
    lease.release(Long.MAX_VALUE);
    return lease;
  }

  /** Whether entries are small enough for the commit log. */
  public static boolean covers(List<Entry> entries) {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.payload().length + 2L * Long.BYTES;
    }
    return bytes > 0 && bytes <= LARGEST_COMMIT_BYTES;
  }

  /** Null if the store must sync them itself. */
  public CommitLog.@Nullable Unsynced commit(List<Entry> entries) {
    return log.add(new Commit(store, number, List.copyOf(entries)));
  }

  /** Whether the log wants the store to sync its own files, and then {@link #release}. */
  public boolean isRecalled() {
    return log.isWaitingFor(store);
  }

  /** The store's own files now hold all up to this version. */
  public void release(long version) {
    log.release(store, version);
  }
}
