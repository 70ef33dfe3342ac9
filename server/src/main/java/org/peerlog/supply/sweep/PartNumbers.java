package org.peerlog.supply.sweep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.Lots;
import org.peerlog.supply.rules.StandardRelease;
import org.peerlog.supply.rules.TraceRules;

/** The part numbers that a peer answers for. */
final class PartNumbers {
  private static final Set<String> ASKED_BY_NUMBER =
      Set.of("source", "component", "status", "certified", "certificate_of", "evidence", "makes");
  private static final List<String> LED_BY_NUMBER = List.of("part", "bom", "raw", "certificate");
  private static final int SUPPLIER_IN_BOM = 2;

  /** Their rules may take numbers from a member's own tables. */
  private static final List<String> CLAIM_A_NUMBER =
      List.of("certified", "certificate_of", "makes", "component");

  private record Column(String relation, int place) {}

  /** The indexes that begin with a number of the peer's own. */
  private record OwnNumbers(List<Index> indexes) {}

  private PartNumbers() {}

  /** Whether the goal is open to every member that knows the number in its first column. */
  static boolean guards(Snapshot peer, Goal goal) {
    String name = ProgramExtension.installed().writtenName(goal.relation());
    return isAskedByNumber(goal)
        && peer.currentProgram().relation(name) instanceof Relation relation
        && !relation.modes().equals(Modes.ANY)
        && peer.currentProgram().exportsSince(peer.program(), name, Export.Public.class::isInstance)
        && indexes(peer, "bom").stream().anyMatch(index -> !peer.isEmpty(index));
  }

  static boolean isAskedByNumber(Goal goal) {
    return ASKED_BY_NUMBER.contains(ProgramExtension.installed().writtenName(goal.relation()))
        && goal.adornment().arity() > 0
        && goal.adornment().isGiven(0);
  }

  /** Whether a stored bill of the peer's has that part from that supplier. */
  static boolean buys(Snapshot peer, Value part, Value supplier) {
    return suppliersOf(peer, part).contains(supplier);
  }

  static boolean namesALot(Value[] key) {
    return key.length > 1 && !key[1].equals(Value.of("*"));
  }

  /** Whether one of the peer's lots was made with that lot, which is given by its key. */
  static boolean hasUsed(Snapshot peer, Value part, Value maker, Value lot) {
    return TraceRules.areIn(peer.program())
        && Lots.has(peer, "lot_input", 2, part, lot, row -> row[3].equals(maker));
  }

  /** Whether it has a part, and a lot of it if a second value names one. */
  static boolean has(Snapshot peer, Value[] key) {
    if (TraceRules.partOfGroup(key[0]) instanceof Value part) {
      return has(peer, part);
    }
    return namesALot(key)
        ? Lots.has(peer, "lot_input", 0, key[0], key[1], _ -> true)
        : has(peer, key[0]);
  }

  /**
   * The guarded relations tell as much. In particular, it is false for a part bought from a member.
   */
  static boolean has(Snapshot peer, Value number) {
    Value[] key = {number};
    var own = peer.program().attachment(OwnNumbers.class, PartNumbers::findOwnNumbers);
    return own.indexes.stream().anyMatch(index -> peer.read(index, key).rows() > 0)
        || suppliersOf(peer, number).stream().anyMatch(supplier -> isOutside(peer, supplier));
  }

  private static OwnNumbers findOwnNumbers(Program program) {
    var waiting = new ArrayDeque<Column>();
    LED_BY_NUMBER.forEach(name -> waiting.add(new Column(name, 0)));
    CLAIM_A_NUMBER.forEach(name -> waiting.add(new Column(name, 0)));
    Set<Column> seen = new LinkedHashSet<>(Set.of(new Column("bom", 1))); // What it buys.
    List<Index> indexes = new ArrayList<>();
    while (waiting.poll() instanceof Column column) {
      if (seen.add(column)
          && program.relation(column.relation) instanceof Relation relation
          && column.place < relation.arity()) {
        relation.rules().forEach(rule -> waiting.addAll(sourcesOf(rule, column.place)));
        if (relation.declaration() instanceof Declaration stored) {
          stored.indexes().stream()
              .filter(index -> index.columns().getFirst() == column.place)
              .findFirst()
              .ifPresent(indexes::add);
        }
      }
    }
    return new OwnNumbers(indexes);
  }

  /** The columns from which a rule fills one of its head's. */
  private static List<Column> sourcesOf(Rule rule, int place) {
    List<Column> sources = new ArrayList<>();
    for (Literal literal : rule.body()) {
      if (rule.head().arguments().get(place) instanceof Term.Variable number
          && literal instanceof Literal.Atom atom
          && atom.peer() == null) {
        for (int i = 0; i < atom.arguments().size(); i++) {
          if (atom.arguments().get(i) instanceof Term.Variable each
              && each.name().equals(number.name())) {
            sources.add(new Column(atom.relation(), i));
          }
        }
      }
    }
    return sources;
  }

  private static List<Value> suppliersOf(Snapshot peer, Value part) {
    for (Index byPart : indexes(peer, "bom")) {
      if (StandardRelease.leadsToSuppliers(byPart)) {
        Page lines = peer.readDistinct(byPart, new Value[] {part});
        return IntStream.range(0, lines.rows())
            .mapToObj(line -> lines.cells()[line * byPart.columns().size() + SUPPLIER_IN_BOM])
            .toList();
      }
    }
    return List.of();
  }

  private static boolean isOutside(Snapshot peer, Value supplier) {
    Value[] key = {supplier};
    return indexes(peer, "outside").stream().anyMatch(index -> peer.read(index, key).rows() > 0);
  }

  private static List<Index> indexes(Snapshot peer, String table) {
    return peer.program().relation(table) instanceof Relation relation
            && relation.declaration() instanceof Declaration stored
        ? stored.indexes()
        : List.of();
  }
}
