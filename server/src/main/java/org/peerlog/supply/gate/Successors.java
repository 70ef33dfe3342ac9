package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.PART;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.gate.Coverage.Revocation;

/**
 * The new numbers in a write that may be a revoked part's, however they are spelt. It takes two of
 * three signs: the number has the part's place in a bill, it has the very certificate that was
 * revoked, or the revocation leaves in the same write.
 */
final class Successors {
  private final Proposal write;

  /** The new numbers' certificates by their two days. Filled only if a revoked part needs it. */
  private @Nullable Map<List<Value>, List<Value[]>> byDays;

  Successors(Proposal write) {
    this.write = write;
  }

  Set<Value> of(Revocation revocation, boolean leaves) {
    Set<Value> inItsPlace = inPlaceOf(revocation.part());
    if (!leaves && inItsPlace.isEmpty()) {
      return Set.of();
    }
    Set<Value> withItsPapers = new LinkedHashSet<>();
    for (Certificate each :
        Coverage.registered(write.before, write.before.facts(), revocation.part())) {
      if (each.isNamedBy(revocation)) {
        for (Value[] row : byDays().getOrDefault(daysOf(each), List.of())) {
          Fuel.spend(1, 0);
          if (each.mayBeTo(Certificate.ofRegister(row).standard())) {
            withItsPapers.add(row[0]);
          }
        }
      }
    }
    if (leaves) {
      inItsPlace.addAll(withItsPapers);
    } else {
      inItsPlace.retainAll(withItsPapers);
    }
    return inItsPlace;
  }

  /** The new numbers in each bill that the part leaves. */
  private Set<Value> inPlaceOf(Value part) {
    Set<Value> found = new LinkedHashSet<>();
    if (!write.staged.changes(BOM)) {
      return found;
    }
    write.before.forEach(
        BOM,
        1,
        part,
        use -> {
          Value assembly = use.row()[0];
          if (!write.request.isAnotherMember(use.row()[2])
              && !write.after.has(BOM, 1, part, line -> line[0].equals(assembly))) {
            write.after.forEach(
                BOM,
                0,
                assembly,
                line -> {
                  if (line.origin() != null
                      && line.row()[2].equals(use.row()[2])
                      && isNew(line.row()[1])
                      && found.add(line.row()[1])) {
                    Fuel.spend(1, RowMemory.bytesOf(line.row()));
                  }
                });
          }
        });
    return found;
  }

  private Map<List<Value>, List<Value[]>> byDays() {
    if (byDays == null) {
      byDays = new HashMap<>();
      for (RowCursor rows = write.staged.added(CERTIFICATE); rows.next(); ) {
        Value[] row = rows.row().clone();
        if (isNew(row[0])) {
          Fuel.spend(1, RowMemory.bytesOf(row));
          byDays
              .computeIfAbsent(daysOf(Certificate.ofRegister(row)), _ -> new ArrayList<>())
              .add(row);
        }
      }
    }
    return byDays;
  }

  private static List<Value> daysOf(Certificate certificate) {
    return List.of(certificate.from(), certificate.until());
  }

  private boolean isNew(Value number) {
    return !write.before.has(PART, number) && !write.before.isInUse(number);
  }
}
