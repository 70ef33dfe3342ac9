package org.peerlog.supply.form;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.engine.evaluation.LocalQueries.Answers;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * Finds the members that the asked peer buys a part from, and still lists in {@code outside}. A
 * part's status names only its first supplier, and no line of a spare's own audit names any.
 *
 * <p>It reads the asked copy alone, and concludes nothing from a rule that asks another peer. The
 * form's query then fetches the suppliers: see {@link EvidenceQuery#withOwnSuppliers}.
 */
final class JoinedSuppliers {
  private static final int ENTRY_BYTES = 128;
  private static final int PART = 1;
  private static final int SUPPLIER = 2;

  /**
   * @param isAll false if more may have joined
   */
  record Known(List<Value> members, boolean isAll) {
    static final Known NONE = new Known(List.of(), true);
  }

  private final SavedQuery saved;
  private final Date today;
  private final MemoryAccount memory;
  private final Map<Value, Known> byPart = new HashMap<>();

  JoinedSuppliers(SavedQuery saved, Date today, MemoryAccount memory) {
    this.saved = saved;
    this.today = today;
    this.memory = memory;
  }

  Known of(Value part) {
    return saved.originFacts() instanceof OriginFacts origin
        ? byPart.computeIfAbsent(part, _ -> read(origin, part))
        : Known.NONE;
  }

  private Known read(OriginFacts origin, Value part) {
    memory.reserve(ENTRY_BYTES);
    Snapshot facts = origin.open();
    if (!(facts.program().relation("bom") instanceof Relation bom
        && bom.arity() > SUPPLIER
        && facts.program().relation("outside") instanceof Relation outside)) {
      return Known.NONE;
    }
    try (var queries = new LocalQueries(saved.members(), origin.peer(), today, memory)) {
      Answers lines = required(queries.ask(facts, bom, PART, part), origin);
      if (lines.asksOthers()) {
        return new Known(List.of(), false);
      }
      List<Value> joined = new ArrayList<>();
      boolean isAll = true;
      for (Value member :
          lines.rows().stream()
              .map(line -> line[SUPPLIER])
              .distinct()
              .filter(saved.isMember())
              .toList()) {
        Answers listed = required(queries.ask(facts, outside, 0, member), origin);
        isAll &= !listed.asksOthers();
        if (!listed.asksOthers() && !listed.rows().isEmpty()) {
          joined.add(member);
        }
      }
      return new Known(joined, isAll);
    }
  }

  private static Answers required(@Nullable Answers answers, OriginFacts origin) {
    if (answers == null) {
      throw origin.unreadable("suppliers");
    }
    return answers;
  }
}
