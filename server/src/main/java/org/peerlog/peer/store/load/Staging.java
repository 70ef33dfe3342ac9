package org.peerlog.peer.store.load;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * A load's rows, checked against their declarations and sorted in a temporary file. The store is
 * not touched, so other writes go on however long the rows take to arrive. Used by one thread; a
 * failure of that file is an {@link java.io.UncheckedIOException}.
 *
 * <p>The load leaves each relation with its stored rows, less those that a section replaces or
 * removes, plus those that a section adds or replaces them with. The order of sections means
 * nothing.
 */
public final class Staging implements AutoCloseable {
  private static final int SECTION_BYTES = 512;
  private static final int FIELD_BYTES = 192;

  /** Its counts and its sample, and the lists of its runs. */
  private static final int RELATION_BYTES = 4 << 10;

  private final Program program;
  private final SortSpace space;
  private final List<Section> sections = new ArrayList<>();
  private final Map<String, StagedRelation> relations = new LinkedHashMap<>();
  private @Nullable StagedRelation current;
  private SortedMap<Integer, Value> where = new TreeMap<>();
  private UnaryOperator<Value> normalForm = UnaryOperator.identity();
  private long rows;

  /**
   * @param program the rules by which the rows are read
   * @param pause is run after every millisecond or so of work, and may throw to end it
   */
  public Staging(
      Program program, Path folder, MemoryAccount memory, LoadLimits limits, Runnable pause) {
    this(program, new SortSpace(folder, memory, limits, pause));
  }

  private Staging(Program program, SortSpace space) {
    this.program = program;
    this.space = space;
  }

  /**
   * The snapshot for one attempt. A write that is worked out from it is conditional on all that was
   * read through it.
   */
  public static Snapshot recording(Snapshot stored) {
    return stored instanceof RecordingSnapshot ? stored : new RecordingSnapshot(stored);
  }

  /**
   * The same rows, for one attempt to add to. It shares this one's file, and need not be closed.
   *
   * @param rules those of the version that the attempt is made at
   * @throws InvalidException if they give a relation other columns than its rows were read by
   */
  public Staging fork(Program rules) {
    var fork = new Staging(rules, space);
    fork.sections.addAll(sections);
    fork.rows = rows;
    relations.forEach(
        (name, relation) -> {
          relation.shape.requireSameColumns(rules);
          fork.relations.put(name, relation.copy());
        });
    return fork;
  }

  /** From now on each value is taken in this form, and a row is removed in both. Not in a fork. */
  public void normalizeBy(UnaryOperator<Value> form) {
    normalForm = form;
  }

  /**
   * The rows that follow belong to this section.
   *
   * @throws InvalidException if it does not fit the rules
   */
  public void begin(Section section) {
    if (sections.size() == Origin.MOST_SECTIONS) {
      throw invalid("the load has too many sections", "split it");
    }
    space.memory().reserve(bytesOf(section));
    StagedRelation relation = relations.get(section.relation());
    if (relation == null) {
      space.memory().reserve(RELATION_BYTES);
      relation = new StagedRelation(RowCheck.of(program, section.relation()), space);
      relations.put(section.relation(), relation);
    }
    where = byPlace(section, relation.shape);
    if (section.mode() == Section.Mode.REPLACE) {
      relation.replace(where);
      where.replaceAll((_, value) -> normalForm.apply(value));
      relation.replace(where);
    } else if (!where.isEmpty()) {
      throw invalid("only a section that replaces rows may have `where`", "leave it out");
    }
    sections.add(section);
    relation.difference = null;
    current = relation;
  }

  private static long bytesOf(Section section) {
    Value[] values = section.where().values().toArray(Value.NONE);
    long bytes = SECTION_BYTES + 2L * section.source().length();
    bytes += (long) FIELD_BYTES * values.length + SizeLimits.textBytes(values, values.length);
    for (Map.Entry<String, String> option : section.options().entrySet()) {
      bytes += FIELD_BYTES + 2L * (option.getKey().length() + option.getValue().length());
    }
    return bytes;
  }

  private static SortedMap<Integer, Value> byPlace(Section section, RowCheck shape) {
    List<Declaration.Column> columns = shape.declaration().columns();
    SortedMap<Integer, Value> byPlace = new TreeMap<>();
    for (int i = 0; i < columns.size(); i++) {
      if (section.where().get(columns.get(i).name()) instanceof Value given
          && columns.get(i).type().convert(given) instanceof Value value) {
        byPlace.put(i, value);
      }
    }
    if (byPlace.size() != section.where().size()) {
      throw invalid(
          "`where` has a column that %s lacks, or a value of the wrong type"
              .formatted(section.relation()),
          "make it fit " + shape.signature());
    }
    return byPlace;
  }

  /**
   * @param line up to {@link Origin#LAST_LINE}
   * @throws InvalidException if the row does not fit its relation or its section
   */
  public void add(Value[] given, long line) {
    StagedRelation relation = requireNonNull(current, "no section has begun");
    var normal = new Value[given.length];
    Arrays.setAll(normal, i -> normalForm.apply(given[i]));
    Value[] row = relation.shape.fit(normal, line);
    if (!where.isEmpty()
        && !where.entrySet().stream()
            .allMatch(each -> row[each.getKey()].equals(each.getValue()))) {
      throw invalid(
          "row %d of %s lacks the values in its section's `where`"
              .formatted(line, relation.shape.relation()),
          "give it a section of its own");
    }
    boolean isWanted = sections.getLast().mode() != Section.Mode.REMOVE;
    (isWanted ? relation.wanted : relation.unwanted)
        .add(row, new Origin(sections.size() - 1, line));
    if (!isWanted && !Arrays.equals(normal, given)) {
      relation.unwanted.add(relation.shape.fit(given, line), new Origin(sections.size() - 1, line));
    }
    relation.difference = null;
    relation.rows++;
    rows++;
  }

  /** For a reader to call between steps of its own work. It may throw to end the load. */
  public void pause() {
    space.pause();
  }

  public Program program() {
    return program;
  }

  public List<Section> sections() {
    return Collections.unmodifiableList(sections);
  }

  /** In the order of their first sections. */
  public Set<String> relations() {
    return Collections.unmodifiableSet(relations.keySet());
  }

  /** How many all its sections have had. */
  public long rows() {
    return rows;
  }

  /** The rows that are to hold in one of its relations, with any repeats. */
  public RowCursor given(String relation) {
    return relation(relation).wanted.sorted();
  }

  /** The rows that the sections of one of its relations remove by name. */
  public RowCursor unwanted(String relation) {
    return relation(relation).unwanted.sorted();
  }

  /** The rows of any stored relation at some version, in the order of the other cursors. */
  public RowCursor stored(String relation, Snapshot version) {
    int width = RowCheck.of(version.program(), relation).declaration().columns().size();
    return new RowCursor(new StoredKeys(version, relation, space::pause), width);
  }

  public RowSorter newSorter() {
    return new RowSorter(space);
  }

  /** Takes these rows, which must fit the relation, in place of those {@link #given}. */
  public void replaceGiven(String relation, RowSorter rows) {
    relation(relation).wanted = rows;
    relation(relation).difference = null;
  }

  /**
   * Works out what the load would change.
   *
   * @param onProgress hears now and then how many of its rows have been compared
   * @throws InvalidException if a relation's columns are not those by which the rows were read
   */
  public Comparison compareWith(Snapshot before, LongConsumer onProgress) {
    return new Comparison(this, (RecordingSnapshot) recording(before), onProgress);
  }

  StagedRelation relation(String name) {
    return requireNonNull(relations.get(name), name);
  }

  SortSpace space() {
    return space;
  }

  private static InvalidException invalid(String problem, String fix) {
    return new InvalidException(new Diagnostic("bad_section", null, problem, fix));
  }

  /** Deletes the file, which the load's write needs until it has an outcome. */
  @Override
  public void close() {
    space.close();
  }
}
