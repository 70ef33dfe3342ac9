package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/** What the making of one expansion has used so far: fuel, memory and facts. */
final class Usage {
  /**
   * As many as the fuel of one inline call usually allows. What rests on more is not remembered.
   */
  private static final int MOST_LOOKUPS = 8192;

  /** Each subgoal that shares a result takes on its lookups, and would fill the cache with more. */
  private static final int MOST_SHARED_LOOKUPS = 1024;

  /** How far back a lookup is looked for, so that it is not listed twice. */
  private static final int RECENT_LOOKUPS = 32;

  /** Copying this many bytes costs about as much as one row. */
  private static final int BYTES_PER_FUEL = 64;

  /** So does reading this many, which the store copies in bulk. */
  private static final int READ_BYTES_PER_FUEL = 1024;

  /** So much comes out of the worker's own memory, so that most expansions reserve nothing. */
  private static final long UNRESERVED_BYTES = 64 << 10;

  int fuel;
  int factsRead;

  /** Whether the expansion is a function of the plan, the binding and {@link #lookups} alone. */
  boolean isRepeatable;

  /** As {@link Snapshot#keyHash}. They are complete only if the expansion is repeatable. */
  final IntArrayList lookups = new IntArrayList(16);

  /** Only a {@link Solver} narrows them. */
  Days days = Days.ALL;

  final List<OwnReads.Read> ownReads = new ArrayList<>(0);

  private final MemoryAccount memory;

  /** A bit for each of the lookups, so that a new one is seldom searched for. */
  private long marks;

  private long bytes;
  private long reservedBytes;

  Usage(MemoryAccount memory, boolean isRepeatable) {
    this.memory = memory;
    this.isRepeatable = isRepeatable;
  }

  void dependOn(Index index, Value[] key) {
    if (isRepeatable) {
      dependOn(Snapshot.keyHash(index, key));
    }
  }

  void dependOn(int keyHash) {
    long mark = 1L << (keyHash + KeyHashes.groupOf(keyHash));
    if ((marks & mark) != 0) {
      for (int i = Math.max(0, lookups.size() - RECENT_LOOKUPS); i < lookups.size(); i++) {
        if (lookups.getInt(i) == keyHash) {
          return;
        }
      }
    }
    marks |= mark;
    isRepeatable = isRepeatable && lookups.size() < MOST_LOOKUPS && lookups.add(keyHash);
  }

  @Nullable IntList lookupsIfRepeatable() {
    return isRepeatable && lookups.size() <= MOST_SHARED_LOOKUPS ? new IntArrayList(lookups) : null;
  }

  /** Only what a query's own text reads is noted. */
  void noteOwnRead(Plan reader, String relation, int bindings, int tuples) {
    if (reader.source().isQueryText()) {
      ownReads.add(new OwnReads.Read(relation, bindings, tuples));
    }
  }

  /**
   * Anyone sees the count of facts read, so a rule's scan of a secret index is left out of it. A
   * query's own text reads only what its asker may.
   */
  static boolean isUncounted(boolean isSecretScan, Plan reader) {
    return isSecretScan && !reader.source().isQueryText();
  }

  /** Charges for a page of facts, any of which the expansion may keep. */
  void read(Page page, boolean isUncounted) {
    factsRead += isUncounted ? 0 : page.rows();
    int textBytes = SizeLimits.textBytes(page.cells(), page.cells().length);
    fuel += textBytes / READ_BYTES_PER_FUEL;
    hold(textBytes);
  }

  void allocate(long more) {
    fuel += (int) (more / BYTES_PER_FUEL);
    hold(more);
  }

  private void hold(long more) {
    bytes += more;
    if (bytes > UNRESERVED_BYTES + reservedBytes) {
      memory.reserve(bytes);
      reservedBytes += bytes;
    }
  }

  void releaseMemory() {
    if (reservedBytes > 0) {
      memory.release(reservedBytes);
    }
  }
}
