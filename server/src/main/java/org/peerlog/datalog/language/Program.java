package org.peerlog.datalog.language;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.check.Kinds;
import org.peerlog.datalog.language.parser.Strictness;
import org.peerlog.datalog.memory.Fuel;

/**
 * One peer's rules, checked: they are safe under their modes, every local relation exists with one
 * arity, and no local cycle passes through a negation or an aggregate. Equal only to itself, so
 * that it is a cheap key for plans.
 */
public final class Program {
  /** A peer's program before its first write. */
  public static final Program EMPTY = new Program("", List.of(), List.of(), new Kinds());

  /** The most that is kept of the queries that were asked under it, with their plans. */
  public static final long SHAPE_BYTES = 1 << 20;

  private static final long PLAN_BYTES = 1 << 20;
  private static final long PLAN_BYTES_PER_CHARACTER = 16;

  private final String source;
  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final List<Index> indexes;
  private final Kinds kinds;
  private final Map<Class<?>, Object> attachments = new ConcurrentHashMap<>(2);

  /** Null unless it is the result of an {@link Amendment}. */
  private @Nullable Program unamended;

  /** Set once, before the program is shared. */
  private long bytes;

  private final AtomicLong attachedBytes = new AtomicLong();

  Program(String source, List<Relation> relations, List<Index> indexes, Kinds kinds) {
    this.kinds = kinds;
    this.source = source;
    relations.forEach(relation -> this.relations.put(relation.name(), relation));
    this.indexes = List.copyOf(indexes);
  }

  Program(Program unamended, List<Relation> relations, Kinds kinds) {
    this(unamended.source, relations, unamended.indexes, kinds);
    this.unamended = unamended.asWritten();
  }

  /**
   * Reads rules that a peer has already accepted.
   *
   * @throws InvalidException at the first thing that is wrong with the text
   */
  public static Program parse(String source) {
    return parse(source, Strictness.STORED_RULES);
  }

  /** Reads rules that are to be installed. It refuses more than {@link #parse(String)} does. */
  public static Program parseNew(String source) {
    return parse(source, Strictness.NEW_TEXT);
  }

  /** As {@link #parse(String)}, but never {@linkplain ProgramExtension#amended amended}. */
  public static Program parseAsWritten(String source) {
    return ProgramReader.read(source, Strictness.STORED_RULES);
  }

  private static Program parse(String source, Strictness strictness) {
    var kept = new AtomicLong(2L * source.length());
    Program program =
        Fuel.observedBy(
            (_, bytes) -> kept.addAndGet(bytes),
            () -> ProgramExtension.installed().amended(ProgramReader.read(source, strictness)));
    program.bytes = kept.get();
    return program;
  }

  /** Just what its text says, for whatever describes or compares texts. */
  public Program asWritten() {
    return unamended == null ? this : unamended;
  }

  /** About how much memory it takes, without its plans. */
  public long bytes() {
    return bytes;
  }

  /** The most that one planner keeps of its plans. */
  public long planBytes() {
    return PLAN_BYTES + PLAN_BYTES_PER_CHARACTER * source.length();
  }

  /** With all that its two planners, and the shapes of its queries, may keep. */
  public long bytesWithPlans() {
    return bytes + 2 * planBytes() + SHAPE_BYTES;
  }

  /** With the plans and derived relations that it has just now. */
  public long bytesNow() {
    return bytes + attachedBytes.get();
  }

  /** Something that is attached to it has grown by so much, or shrunk. */
  public void countAttached(long change) {
    attachedBytes.addAndGet(change);
  }

  Kinds kinds() {
    return kinds;
  }

  /**
   * The one object of that class that later stages keep for this program, for as long as it lives.
   */
  public <T> T attachment(Class<T> kind, Function<Program, T> make) {
    Object known = attachments.get(kind);
    if (known == null) {
      attachments.putIfAbsent(kind, make.apply(this));
      known = attachments.get(kind);
    }
    return kind.cast(requireNonNull(known));
  }

  public String source() {
    return source;
  }

  public @Nullable Relation relation(String name) {
    return relations.get(name);
  }

  /** What a call of that name reaches: one of its own relations, or a derived one. */
  public @Nullable Relation callable(String name) {
    Relation own = relations.get(name);
    return own == null
            && ProgramExtension.installed().groupOf(this, name)
                instanceof ProgramExtension.Group derived
        ? derived.relations().get(name)
        : own;
  }

  /**
   * Whether a relation's export passes a test both in these rules and in those of an earlier
   * version. If that version lacks the relation there is nothing to read, and only these count.
   */
  public boolean exportsSince(Program earlier, String name, Predicate<Export> test) {
    return callable(name) instanceof Relation now
        && test.test(now.export())
        && (earlier.equals(this)
            || !(earlier.callable(name) instanceof Relation then)
            || test.test(then.export()));
  }

  /**
   * The modes that restrict a call with so many arguments. A call of an earlier version may lack
   * columns that were added since. One with too many fits no mode.
   */
  public Modes modes(String name, int arity) {
    Relation relation = callable(name);
    if (relation == null || relation.modes().equals(Modes.ANY)) {
      return Modes.ANY;
    }
    return arity <= relation.arity() ? relation.modes().ofFirstColumns(arity) : Modes.NONE;
  }

  /** In order of first appearance. */
  public Collection<Relation> relations() {
    return Collections.unmodifiableCollection(relations.values());
  }

  /** The indexes of all stored relations. */
  public List<Index> indexes() {
    return indexes;
  }
}
