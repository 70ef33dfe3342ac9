package org.peerlog.supply.form;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * Finds the members that the asked peer buys a part from, and still lists in {@code outside}. A
 * part's status names only its first supplier, and no line of a spare's own audit names any.
 */
final class JoinedSuppliers {
  private static final int ENTRY_BYTES = 128;
  private static final int PART = 1;
  private static final int SUPPLIER = 2;

  private final SavedQuery saved;
  private final Date today;
  private final MemoryAccount memory;
  private final Map<Value, Optional<Value>> byPart = new HashMap<>();

  JoinedSuppliers(SavedQuery saved, Date today, MemoryAccount memory) {
    this.saved = saved;
    this.today = today;
    this.memory = memory;
  }

  /** The first in the alphabet. */
  Optional<Value> of(Value part) {
    return saved.originFacts() instanceof OriginFacts origin
        ? byPart.computeIfAbsent(part, _ -> read(origin, part))
        : Optional.empty();
  }

  private Optional<Value> read(OriginFacts origin, Value part) {
    memory.reserve(ENTRY_BYTES);
    Snapshot facts = origin.open();
    if (!(facts.program().relation("bom") instanceof Relation bom
        && bom.arity() > SUPPLIER
        && facts.program().relation("outside") instanceof Relation outside)) {
      return Optional.empty();
    }
    try (var queries = new LocalQueries(saved.members(), origin.peer(), today, memory)) {
      return rowsOf(queries.ask(facts, bom, PART, part), origin).stream()
          .map(line -> line[SUPPLIER])
          .distinct()
          .filter(saved.isMember())
          .filter(member -> !rowsOf(queries.ask(facts, outside, 0, member), origin).isEmpty())
          .min(Value::compareTo);
    }
  }

  private static List<Value[]> rowsOf(LocalQueries.@Nullable Answers answers, OriginFacts origin) {
    if (answers == null) {
      throw origin.unreadable("suppliers");
    }
    return answers.rows();
  }
}
