package org.peerlog.datalog.engine.evaluation;

import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.peerlog.datalog.language.Exposure;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Value;

/**
 * Remembers, for one query at one peer, the {@link Exposure} of its rules to each of two readers:
 * the origin, which gets what is sent <i>direct</i>, and any member.
 */
final class Secrets {
  private static final long ENTRY_BYTES = 128;

  private record Reader(Exposure exposure, IdentityHashMap<Rule, BitSet> revealing) {}

  private final Program program;
  private final Value self;
  private final MemoryAccount memory;
  private final Map<Boolean, Reader> readers = new HashMap<>(2);

  Secrets(Program program, Value self, MemoryAccount memory) {
    this.program = program;
    this.self = self;
    this.memory = memory;
  }

  /** See {@link Exposure#revealingLiterals}. */
  BitSet revealingLiterals(Rule rule, boolean direct, Predicate<String> isReadable) {
    Reader reader = reader(direct, isReadable);
    return reader.revealing.computeIfAbsent(
        rule,
        _ -> {
          memory.reserve(ENTRY_BYTES);
          return reader.exposure.revealingLiterals(rule);
        });
  }

  Exposure toOrigin(Predicate<String> isReadable) {
    return reader(/* direct= */ true, isReadable).exposure;
  }

  private Reader reader(boolean direct, Predicate<String> isReadable) {
    return readers.computeIfAbsent(
        direct,
        _ -> {
          memory.reserve(Exposure.BYTES_PER_RELATION * program.relations().size());
          return new Reader(Exposure.of(program, self, isReadable), new IdentityHashMap<>());
        });
  }
}
