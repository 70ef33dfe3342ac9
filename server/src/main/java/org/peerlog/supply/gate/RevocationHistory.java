package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.gate.Coverage.Revocation;

/**
 * The tables in which the node keeps what a revocation needs from earlier writes. It reads them as
 * they were before this write. Rules of release 0.3.0 lack them, and then the {@link
 * MissingHistory} refuses what it could not follow.
 */
record RevocationHistory(Proposal write) {
  static final String REVOCATIONS = "former_revocation";
  static final String CERTIFICATES = "former_certificate";
  static final String NUMBERS = "former_number";

  boolean exists() {
    return StandardTables.columnNames(write.before.rules(), NUMBERS)
            .equals(List.of("number", "part"))
        && StandardTables.columnNames(write.before.rules(), REVOCATIONS).size() == 3
        && StandardTables.columnNames(write.before.rules(), CERTIFICATES).size() == 4;
  }

  boolean hasAbsentParts() {
    return exists() && (write.before.hasRows(REVOCATIONS) || write.before.hasRows(NUMBERS));
  }

  LookAlikes.Names absentParts() {
    return write.before.names(REVOCATIONS, 0);
  }

  /** Those that left together with the part. */
  List<Revocation> revocationsOf(Value part) {
    return rowsOf(REVOCATIONS, part).stream().map(Revocation::of).toList();
  }

  /** The revoked ones that have left the register. */
  List<Certificate> certificatesOf(Value part) {
    return rowsOf(CERTIFICATES, part).stream().map(Certificate::ofRegister).toList();
  }

  /** The revoked parts that a table of parts has turned this number into. */
  List<Value> partsNumbered(Value number) {
    return rowsOf(NUMBERS, number).stream().map(row -> row[1]).toList();
  }

  private List<Value[]> rowsOf(String table, Value first) {
    List<Value[]> rows = new ArrayList<>();
    if (exists()) {
      write.before.forEach(table, 0, first, stored -> rows.add(stored.row()));
    }
    return rows;
  }

  void keep(Revocation gone) {
    add(REVOCATIONS, gone.part(), gone.standard(), gone.day());
  }

  void keep(Value part, Certificate gone) {
    add(CERTIFICATES, part, gone.standard(), gone.until(), gone.from());
  }

  /** The revocations that have left or now leave, by part. */
  RowCursor departed() {
    RowSorter all = write.staged.newSorter();
    for (RowCursor rows :
        List.of(
            write.staged.removed(REVOKED),
            exists() ? write.before.all(REVOCATIONS) : RowCursor.empty())) {
      while (rows.next()) {
        all.add(Arrays.copyOf(rows.row(), 3), null);
      }
    }
    return all.sorted();
  }

  /** Keeps the numbers that this upload's table of parts turns into revoked ones. */
  void keepNumbers() {
    RowSorter byPart = write.staged.newSorter();
    RenumberedParts.forEachPair(
        write, (number, part) -> byPart.add(new Value[] {part, number}, null));
    var pairs = new KeyGroups(byPart.sorted());
    if (!pairs.hasNext()) {
      return;
    }
    var revoked = new KeyGroups(write.after.all(REVOKED));
    var departed = new KeyGroups(departed());
    while (pairs.hasNext()) {
      byte[] part = pairs.key();
      for (StagedRow pair : pairs.take(part)) {
        if (revoked.has(part) || departed.has(part)) {
          add(NUMBERS, pair.row()[1], pair.row()[0]);
        }
      }
    }
  }

  void forget(Revocation former) {
    write.history.remove(REVOCATIONS, former.part(), former.standard(), former.day());
  }

  void forgetNumber(Value number, Value part) {
    write.history.remove(NUMBERS, number, part);
  }

  private void add(String table, Value... row) {
    if (exists()) {
      write.history.add(table, row);
    }
  }
}
