package org.peerlog.supply.feed.csv;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.memory.Fuel;

/**
 * Refuses a site certificate or a waiver that one line gives and an equal one may withdraw, as in
 * an export with a line for each state. Only its author knows which state is the last.
 */
final class ApprovalStates {
  private static final int ENTRY_BYTES = 400;

  private record Line(int number, boolean isTaken) {}

  private final CsvFile csv;
  private final BitSet read;
  private final Map<List<String>, Line> firstLines = new HashMap<>();

  /**
   * @param read the places of the columns that give values or have a role
   */
  ApprovalStates(CsvFile csv, BitSet read) {
    this.csv = csv;
    this.read = read;
  }

  /** Call it for a line that is taken, and for one that is left out and may withdraw its row. */
  void note(boolean isTaken) {
    List<String> row = read.stream().mapToObj(csv::value).toList();
    Fuel.spend(0, ENTRY_BYTES + 2L * row.stream().mapToInt(String::length).sum());
    if (firstLines.putIfAbsent(row, new Line(csv.line(), isTaken)) instanceof Line first
        && first.isTaken != isTaken) {
      throw new BadFieldException(
          ("line %d has the same row, and the mapping takes one and leaves the other out; export"
                  + " only each row's last state, or if the value that parts them withdraws"
                  + " nothing, list it in not_withdrawn")
              .formatted(first.number));
    }
  }
}
