package org.peerlog.engine.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Index;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.plan.Plan;
import org.peerlog.store.Snapshot;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** What the making of one expansion has used so far: fuel, memory and facts. */
final class Usage {
  /**
   * An expansion that rests on more lookups is not remembered, as checking it would cost too much.
   */
  private static final int MOST_LOOKUPS = 128;

  /** Copying this many bytes costs about as much as one row. */
  private static final int BYTES_PER_FUEL = 64;

  /** So much comes out of the worker's own memory, so that most expansions reserve nothing. */
  private static final long UNRESERVED_BYTES = 64 << 10;

  private static final int LONGEST_SHORT_TEXT = 256;

  int fuel;
  int factsRead;

  /** Whether the expansion is a function of the plan, the binding and {@link #lookups} alone. */
  boolean isRepeatable;

  /** As {@link Snapshot#keyHash}. They are complete only if the expansion is repeatable. */
  final IntArrayList lookups = new IntArrayList();

  final List<OwnReads.Read> ownReads = new ArrayList<>(0);

  private final MemoryAccount memory;
  private long bytes;
  private long reservedBytes;

  Usage(MemoryAccount memory, boolean isRepeatable) {
    this.memory = memory;
    this.isRepeatable = isRepeatable;
  }

  void dependOn(Index index, Value[] key) {
    if (isRepeatable) {
      int keyHash = Snapshot.keyHash(index, key);
      if (!lookups.contains(keyHash)) {
        lookups.add(keyHash);
      }
      isRepeatable = lookups.size() <= MOST_LOOKUPS;
    }
  }

  /** Only what a query's own text reads is noted. */
  void noteOwnRead(Plan reader, String relation, int bindings, int tuples) {
    if (reader.source().isQueryText()) {
      ownReads.add(new OwnReads.Read(relation, bindings, tuples));
    }
  }

  /** Charges for a value that a rule has computed, and returns it. */
  Value made(Value value) {
    allocate(value.mostEncodedBytes());
    return value;
  }

  /** Short values are paid for by the row. */
  static long longTextBytes(@Nullable Value[] values) {
    long total = 0;
    for (Value value : values) {
      if (value instanceof Text text && text.utf8().length > LONGEST_SHORT_TEXT) {
        total += text.utf8().length;
      }
    }
    return total;
  }

  void allocate(long more) {
    bytes += more;
    fuel += (int) (more / BYTES_PER_FUEL);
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
