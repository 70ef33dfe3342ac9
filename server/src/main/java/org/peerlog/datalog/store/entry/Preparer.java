package org.peerlog.datalog.store.entry;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * Turns writes into entries.
 *
 * <p>Invariant: a write is checked against the state just before its own version, which is the disk
 * plus the entries that are prepared but not yet synced. So writes can be pipelined, and applying
 * an entry never fails.
 */
public final class Preparer {
  /**
   * @param program the rules after the change
   * @param difference the entry, if it is of a {@link Write.Difference}
   */
  private record Pending(
      long version, Change change, Program program, @Nullable Entry difference) {}

  private final Deque<Pending> pending = new ArrayDeque<>();

  /** By stored relation, the last entry that wrote to it, of those after {@link #watchedSince}. */
  private final Map<String, Long> lastWritten = new HashMap<>();

  /** Every entry after this version was prepared here. Negative until one is asked for. */
  private long watchedSince = -1;

  /**
   * @param synced the newest version on disk, which never goes back until {@link #abandon}
   * @param epochAt of the versions up to that one
   */
  public Entry prepare(Write write, long epoch, Snapshot synced, LongUnaryOperator epochAt) {
    forgetThrough(synced.version());
    watchedSince = watchedSince < 0 ? synced.version() : watchedSince;
    Pending last = pending.peekLast();
    long version = last == null ? synced.version() : last.version();
    Program program = last == null ? synced.program() : last.program();
    long wanted = write.ifVersion().orElse(version);
    if (last == null ? !SkipEpochs.isUnwrittenSince(wanted, version, epochAt) : wanted != version) {
      boolean isPending = last != null && wanted >= synced.version();
      throw new ConflictException(
          wanted, version, !isPending && SkipEpochs.isCutOff(wanted, synced.version(), epochAt));
    }
    checkBasis(write, program, synced.version(), epochAt);
    Change change =
        switch (write) {
          case Write.Rules rules -> checkInstall(rules, program, version, synced);
          case Write.Facts facts -> checkFacts(facts, program);
          case Write.Difference difference -> Change.decode(difference.entry(), program);
        };
    byte[] payload = change.encode();
    if (payload.length > Entry.MAX_PAYLOAD_BYTES) {
      throw invalid(
          "write_too_large",
          null,
          "one write may hold up to %d MiB".formatted(Entry.MAX_PAYLOAD_BYTES >> 20),
          "split it, or use `peerlog load` to add facts and `peerlog sync` to remove them");
    }
    Program after = change instanceof Change.Rules(var next) ? next : program;
    var entry = new Entry(version + 1, epoch, payload);
    pending.add(
        new Pending(version + 1, change, after, write instanceof Write.Difference ? entry : null));
    for (String relation : writtenBy(write, change)) {
      lastWritten.put(relation, version + 1);
    }
    return entry;
  }

  /** The pending entries that add only facts which are absent, and remove only those that hold. */
  public Set<Entry> differences() {
    Set<Entry> exact = Collections.newSetFromMap(new IdentityHashMap<>());
    pending.stream().map(Pending::difference).filter(Objects::nonNull).forEach(exact::add);
    return exact;
  }

  /**
   * Checks rules as {@link #prepare} would, with no other write under way.
   *
   * @throws InvalidException if they would be refused
   */
  public static void rehearse(Write.Rules rules, Snapshot latest) {
    new Preparer().checkInstall(rules, latest.program(), latest.version(), latest);
  }

  @CanIgnoreReturnValue
  private Change checkInstall(Write.Rules rules, Program program, long version, Snapshot synced) {
    if (rules.afresh() && !program.relations().isEmpty()) {
      throw new ConflictException(
          "this peer has its rules and facts, so it can't begin afresh; leave that option out",
          version);
    }
    Program next = Programs.parse(rules.source());
    Change checked = checkRules(next, program, synced);
    rules.guard().check(program, next, () -> hasFacts(program, synced));
    return checked;
  }

  public void forgetThrough(long syncedVersion) {
    while (!pending.isEmpty() && pending.getFirst().version() <= syncedVersion) {
      pending.removeFirst();
    }
  }

  public void abandon() {
    pending.clear();
    lastWritten.clear();
    watchedSince = -1;
  }

  private static Collection<String> writtenBy(Write write, Change change) {
    if (change instanceof Change.Facts(var parts)) {
      return parts.stream().map(FactRows::relation).toList();
    }
    return write instanceof Write.Difference large ? large.readAs().keySet() : List.of();
  }

  private void checkBasis(Write write, Program program, long synced, LongUnaryOperator epochAt) {
    Write.Basis basis =
        switch (write) {
          case Write.Rules rules -> rules.basis();
          case Write.Difference load -> {
            load.readAs()
                .forEach((name, then) -> new RowCheck(name, then).requireSameColumns(program));
            yield load.basis();
          }
          case Write.Facts facts -> {
            if (!areSame(facts.ifRules(), program)) {
              throw new StaleException(Set.of());
            }
            yield null;
          }
        };
    Set<String> stale = new TreeSet<>();
    boolean isStale = false;
    for (; basis != null; basis = basis.earlier()) {
      long then = basis.version();
      boolean mayHold =
          watchedSince <= then
              && then <= synced
              && epochAt.applyAsLong(then) == basis.epoch()
              && areSame(basis.rules(), program);
      isStale |= !mayHold;
      for (String name : basis.relationsRead()) {
        if (!mayHold || lastWritten.getOrDefault(name, 0L) > then) {
          stale.add(name);
        }
      }
    }
    if (isStale || !stale.isEmpty()) {
      throw new StaleException(stale);
    }
  }

  private static boolean areSame(@Nullable Program required, Program rules) {
    return required == null || required.source().equals(rules.source());
  }

  private static Change checkFacts(Write.Facts facts, Program program) {
    // An estimate first, since defaults can make a small request into a huge entry.
    checkBytesToSave(facts.bytesToSave(program));
    List<FactRows> parts = new ArrayList<>();
    facts.remove().forEach((name, rows) -> parts.add(checkRows(program, name, false, rows)));
    facts.add().forEach((name, rows) -> parts.add(checkRows(program, name, true, rows)));
    var change = new Change.Facts(parts);
    checkBytesToSave(change.bytesToSave(program));
    return change;
  }

  private static void checkBytesToSave(long bytes) {
    if (bytes > Write.MOST_BYTES_TO_SAVE) {
      throw invalid(
          "write_too_large",
          null,
          "with all its indexes, this write needs %d MiB of memory, and one write may have %d"
              .formatted(bytes >> 20, Write.MOST_BYTES_TO_SAVE >> 20),
          "split it, or use `peerlog load` to add facts and `peerlog sync` to remove them");
    }
  }

  private static FactRows checkRows(
      Program program, String name, boolean added, List<Value[]> rows) {
    var check = RowCheck.of(program, name);
    List<Declaration.Column> columns = check.declaration().columns();
    var cells = new ByteWriter(16 + 8 * Math.min(rows.size() * columns.size(), 1 << 20));
    int number = 0;
    for (Value[] given : rows) {
      for (Value value : check.fit(given, ++number)) {
        cells.putValue(value);
      }
    }
    return FactRows.of(name, added, columns.isEmpty() ? Math.min(1, number) : number, cells);
  }

  private Change checkRules(Program next, Program program, Snapshot synced) {
    for (Relation relation : program.relations()) {
      Declaration old = relation.declaration();
      Declaration replacement = FactRows.declaration(next, relation.name());
      String conflict = conflict(old, replacement);
      if (old != null && conflict != null && hasFact(relation.name(), old, synced, _ -> true)) {
        throw invalid(
            "relation_has_facts",
            replacement == null ? null : replacement.span(),
            "%s still has facts, so it can't %s".formatted(relation.name(), conflict),
            "keep .decl %s, or remove its facts first"
                .formatted(new RowCheck(relation.name(), old).signature()));
      }
    }
    for (Relation relation : next.relations()) {
      Declaration declaration = relation.declaration();
      if (declaration != null) {
        checkDefaults(
            relation.name(), declaration, FactRows.declaration(program, relation.name()), synced);
      }
    }
    return new Change.Rules(next);
  }

  private boolean hasFacts(Program program, Snapshot synced) {
    return program.relations().stream()
        .anyMatch(
            each ->
                each.declaration() instanceof Declaration declared
                    && hasFact(each.name(), declared, synced, _ -> true));
  }

  /** Defaults become part of facts, so they count towards the limit on one. */
  private void checkDefaults(
      String name, Declaration next, @Nullable Declaration old, Snapshot synced) {
    if (old != null && old.columns().equals(next.columns())) {
      return;
    }
    boolean isTooLong = defaultBytes(next, 0) > SizeLimits.ROW_TEXT_BYTES;
    if (!isTooLong && old != null && conflict(old, next) == null) {
      int added = defaultBytes(next, old.columns().size());
      isTooLong =
          added > 0
              && hasFact(
                  name,
                  old,
                  synced,
                  fact ->
                      SizeLimits.textBytes(fact, fact.length) + added > SizeLimits.ROW_TEXT_BYTES);
    }
    if (isTooLong) {
      throw invalid(
          "too_large",
          next.span(),
          "with these defaults, a fact of %s would be too long".formatted(name),
          SizeLimits.LONG_ROW);
    }
  }

  private static int defaultBytes(Declaration declaration, int fromColumn) {
    Value[] defaults =
        declaration.columns().stream()
            .skip(fromColumn)
            .map(Declaration.Column::byDefault)
            .filter(Objects::nonNull)
            .toArray(Value[]::new);
    return SizeLimits.textBytes(defaults, defaults.length);
  }

  /** Why a relation's facts can't outlast a change of its declaration, or null if they can. */
  private static @Nullable String conflict(@Nullable Declaration old, @Nullable Declaration next) {
    return old == null ? null : next == null ? "be dropped" : next.conflictWith(old);
  }

  /** Facts are compared in their latest shape, since a pending entry may have added a column. */
  private boolean hasFact(
      String name, Declaration latest, Snapshot synced, Predicate<Value[]> test) {
    Declaration stored = FactRows.declaration(synced.program(), name);
    Declaration before = stored;
    // Each fact that a pending entry names, and whether it holds after the last of them.
    Map<List<Value>, Boolean> unsynced = new HashMap<>();
    for (Pending entry : pending) {
      Declaration after = FactRows.declaration(entry.program(), name);
      if (conflict(before, after) != null) { // It was allowed, so there were no facts then.
        stored = null;
        unsynced.clear();
      }
      before = after;
      if (after != null && entry.change() instanceof Change.Facts(var parts)) {
        for (FactRows rows : parts) {
          ByteReader cells = rows.cells();
          for (int row = 0; row < rows.count() && rows.relation().equals(name); row++) {
            Value[] fact = FactRows.nextRow(cells, after.columns().size());
            unsynced.put(List.of(latest.withDefaults(fact)), rows.added());
          }
        }
      }
    }
    if (unsynced.entrySet().stream()
        .anyMatch(fact -> fact.getValue() && test.test(fact.getKey().toArray(Value[]::new)))) {
      return true;
    }
    if (stored == null) {
      return false;
    }
    int arity = stored.columns().size();
    Page page = synced.read(stored.indexes().getFirst(), Value.NONE);
    while (true) {
      for (int row = 0; row < page.rows(); row++) {
        Value[] fact =
            latest.withDefaults(Arrays.copyOfRange(page.cells(), row * arity, (row + 1) * arity));
        if (test.test(fact) && !unsynced.containsKey(List.of(fact))) {
          return true;
        }
      }
      if (page.rest() == null) {
        return false;
      }
      page = page.rest().get();
    }
  }

  private static InvalidException invalid(
      String code, @Nullable Span span, String problem, String fix) {
    return new InvalidException(new Diagnostic(code, span, problem, fix));
  }
}
