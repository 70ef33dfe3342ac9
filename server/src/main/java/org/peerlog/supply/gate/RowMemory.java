package org.peerlog.supply.gate;

import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * Charges the request for lists of rows that are held one after another: for the largest so far.
 */
final class RowMemory {
  private static final int ROW_BYTES = 64;
  private static final int VALUE_BYTES = 48;

  private long chargedBytes;

  static long bytesOf(Value[] row) {
    return ROW_BYTES + (long) VALUE_BYTES * row.length + SizeLimits.textBytes(row, row.length);
  }

  void hold(long bytes) {
    Fuel.spend(1, Math.max(0, bytes - chargedBytes));
    chargedBytes = Math.max(chargedBytes, bytes);
  }
}
