package org.peerlog.engine.evaluation;

import java.util.List;
import java.util.Set;
import org.peerlog.language.FormRelations;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;
import org.peerlog.plan.Goal;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/** The part numbers that a peer answers for, by its standard tables. */
public final class PartNumbers {
  private static final Set<String> ASKED_BY_NUMBER =
      Set.of("source", "component", "status", "certified", "certificate_of", "evidence", "makes");
  private static final List<String> LED_BY_NUMBER = List.of("part", "bom", "raw", "certificate");
  private static final int SUPPLIER_IN_BOM = 2;

  private PartNumbers() {}

  /** Whether the goal is open to every member that knows the number in its first column. */
  public static boolean guards(PeerContext peer, Goal goal) {
    String name = FormRelations.writtenName(goal.relation());
    return ASKED_BY_NUMBER.contains(name)
        && goal.adornment().arity() > 0
        && goal.adornment().isGiven(0)
        && peer.snapshot.currentProgram().relation(name) instanceof Relation relation
        && !relation.modes().equals(Modes.ANY)
        && Exports.isPublic(peer, name)
        && indexes(peer, "bom").stream().anyMatch(index -> !peer.snapshot.isEmpty(index));
  }

  /** Those relations tell as much. In particular, it is false for a part bought from a member. */
  public static boolean has(PeerContext peer, Value number) {
    Value[] key = {number};
    for (String table : LED_BY_NUMBER) {
      for (Index index : indexes(peer, table)) {
        if (index.columns().getFirst() == 0
            && peer.read(index, key, /* distinct= */ false).rows() > 0) {
          return true;
        }
      }
    }
    return isBoughtOutside(peer, key);
  }

  private static boolean isBoughtOutside(PeerContext peer, Value[] part) {
    for (Index byPart : indexes(peer, "bom")) {
      List<Integer> columns = byPart.columns();
      if (columns.getFirst() == 1 && columns.indexOf(SUPPLIER_IN_BOM) == 1) {
        Page lines = peer.read(byPart, part, /* distinct= */ true);
        for (int line = 0; line < lines.rows(); line++) {
          Value[] supplier = {lines.cells()[line * columns.size() + SUPPLIER_IN_BOM]};
          if (indexes(peer, "outside").stream()
              .anyMatch(index -> peer.read(index, supplier, /* distinct= */ false).rows() > 0)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static List<Index> indexes(PeerContext peer, String table) {
    return peer.snapshot.program().relation(table) instanceof Relation relation
            && relation.declaration() instanceof Declaration stored
        ? stored.indexes()
        : List.of();
  }
}
