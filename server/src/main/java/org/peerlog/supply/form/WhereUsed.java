package org.peerlog.supply.form;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.peerlog.supply.form.Evidence.BLANK;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.IntStack;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * The products and assemblies that contain one part, or might. The query walks down from all that
 * the covered members make, since no member says where a part goes, and the bills are climbed here.
 *
 * <p>Invariant: a root is left out only if every bill below it was read whole, down to parts that
 * are raw or come from non-members, and none has the part. Every row is a finding.
 */
final class WhereUsed implements Findings {
  private static final Text PART = Value.of("part");
  private static final Text ASSEMBLY = Value.of("assembly");
  private static final Text CONTAINS = Value.of("contains the part");
  private static final String RESOLD = "it has that number, and may have been resold";
  private static final int NONE = -1;

  /** For an entry in a map, or a place in a sort. */
  private static final int ENTRY_BYTES = 64;

  private static final int MEMBER_BYTES = 96;

  private final Judgement judgement;
  private final Parts parts;
  private final Bills bills;
  private final Holders holders;
  private final Value part;
  private final Value maker;
  private final MemoryAccount memory;
  private final SortedSet<String> covered = new TreeSet<>();
  private final BitSet contains = new BitSet();

  /** For a holder that is in doubt, the part that it holds and that is the reason. */
  private final Int2IntMap doubtfulSources = new Int2IntOpenHashMap();

  /** By cause. Finding one reads all the cause's uses, and each of those may have a row. */
  private final Int2ObjectMap<String> doubts = new Int2ObjectOpenHashMap<>();

  /** For each assembly, the use in its own bill that leads down to its cause. */
  private final Numbers through;

  /** For each assembly, the sought part or one whose contents are unknown. Otherwise NONE. */
  private final Numbers causes;

  /** The assemblies that have been climbed to, level after level. */
  private final IntStack found;

  /** The parts that have the sought number, whoever makes them. */
  private final BitSet namesakes = new BitSet();

  /** A number for each part, which is NONE until it is set. */
  private record Numbers(Ints plusOne) {
    int of(int part) {
      return plusOne.get(part) - 1;
    }

    void set(int part, int number) {
      plusOne.set(part, number + 1);
    }
  }

  WhereUsed(Judgement judgement, Value part, Value maker, MemoryAccount memory) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.bills = judgement.bills();
    this.holders = judgement.holders();
    this.part = part;
    this.maker = maker;
    this.memory = memory;
    through = new Numbers(new Ints(memory));
    causes = new Numbers(new Ints(memory));
    found = new IntStack(memory);
  }

  @Override
  public List<String> columns() {
    return List.of("Assembly", "Maker", "Status", "Kind", "Through", Result.COLUMN, COVERS);
  }

  /** Whether a client's row is of the part itself, or of something that is known to contain it. */
  static boolean isCertain(List<?> row) {
    return row.get(2).equals(CONTAINS.toString()) || row.get(3).equals(PART.toString());
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public KeyedRows keyedRows() {
    return judgement.keyedRows();
  }

  @Override
  public List<String> covers() {
    return List.copyOf(covered);
  }

  @Override
  public void add(Row row) {
    if (row.leadingSmallNumber() == EvidenceQuery.COVERED) {
      memory.reserve(MEMBER_BYTES + 2L * row.length());
      covered.add(row.columns(2, 1).reader().getValue().toString());
    } else {
      judgement.add(row);
    }
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    judgement.conclude(missing);
    missing.forEach(each -> covered.remove(each.peer()));
    int sought = parts.find(part, maker);
    findCauses(sought);
    var shown = new BitSet();
    parts
        .listed()
        .filter(each -> each != sought && causes.of(each) != NONE && kindOf(each) != null)
        .forEach(shown::set);
    memory.reserve((long) ENTRY_BYTES * shown.cardinality());
    return Stream.concat(
        Stream.<Value[]>of(ownRow(sought)),
        shown.stream()
            .boxed()
            .sorted(
                comparing((Integer each) -> !contains.get(each))
                    .thenComparing(parts::makerOf)
                    .thenComparing(parts::nameOf))
            .map(this::row));
  }

  @Override
  public @Nullable String grounds(Value[] row, List<Missing> missing) {
    if (rows(missing).noneMatch(each -> isNamedBy(each, row))) {
      return null;
    }
    int assembly = parts.find(row[0], row[1]);
    String named =
        "?- Assembly = %s, Maker = %s"
            .formatted(QueryText.constant(row[0]), QueryText.constant(row[1]));
    if (assembly < 0) {
      return named + "."; // A non-member's part, which the asker named.
    }
    if (row[3].equals(PART) || through.of(assembly) == NONE) {
      return judgement.grounds(assembly, judgement.judgeEvidence(assembly), false);
    }
    int cause = causes.of(assembly);
    return named
        + ", source@Maker(Assembly, %s, %s)."
            .formatted(
                QueryText.constant(parts.nameOf(cause)), QueryText.constant(parts.makerOf(cause)));
  }

  private void findCauses(int sought) {
    Row name = Row.of(part);
    var view = new Row();
    for (int each = 0; each < parts.size(); each++) {
      namesakes.set(each, parts.row(each, view).hasAt(0, name));
    }
    spread(bills.uses().filter(use -> isOfSought(use, sought)), contains::set);
    var unknown = new BitSet();
    var sure = new BitSet();
    for (int each = 0; each < parts.size(); each++) {
      if (parts.isListed(each) && each != sought && !contains.get(each) && isInDoubt(each, sure)) {
        unknown.set(each);
        causes.set(each, each);
      }
    }
    spread(
        bills.uses().filter(use -> unknown.get(bills.componentOf(use)) || mayBeResold(use)),
        _ -> {});
    climbAddedSources();
  }

  /**
   * @param sure each {@link Judgement#likeness} with which a part's contents have been known
   */
  private boolean isInDoubt(int each, BitSet sure) {
    int likeness = bills.isBoughtOutside(each) ? NONE : judgement.likeness(each);
    if (likeness != NONE && sure.get(likeness)) {
      return false;
    }
    boolean isInDoubt = doubtAbout(each) != null;
    if (likeness != NONE && !isInDoubt) {
      sure.set(likeness);
    }
    return isInDoubt;
  }

  /** Each round goes up by one rule for {@code source}, and then by the bills. */
  private void climbAddedSources() {
    IntList level =
        IntArrayList.toList(
            holders
                .heldParts()
                .filter(
                    held -> causes.of(held) != NONE || !parts.isListed(held) || mayBeSought(held)));
    while (!level.isEmpty()) {
      level.sort(parts::compare);
      var next = new IntArrayList();
      for (int held : level.toIntArray()) {
        for (int holder : holders.of(held).toIntArray()) {
          if (causes.of(holder) == NONE) {
            causes.set(holder, holder);
            doubtfulSources.put(holder, held);
            next.add(holder);
          }
        }
      }
      spread(
          IntStream.of(next.toIntArray()).flatMap(each -> bills.usesOf(each).intStream()),
          next::add);
      level = next;
    }
  }

  private boolean mayBeSought(int held) {
    return namesakes.get(held)
        && (maker.equals(parts.makerOf(held))
            || !judgement.isMember(maker)
            || !bills.hasLines(held));
  }

  private @Nullable String doubtAbout(int assembly) {
    int held = doubtfulSources.getOrDefault(assembly, NONE);
    if (held == NONE) {
      return judgement.unknownContents(assembly) instanceof Reason.Fault fault
          ? fault.words()
          : null;
    }
    return mayBeSought(held)
        ? "its maker gives that number as a source, though no bill shows it"
        : "its maker gives %.200s from %.200s as a source, which may contain the part, though no bill shows it"
            .formatted(parts.nameOf(held), parts.makerOf(held));
  }

  private String wordsFor(int cause) {
    String words = requireNonNullElse(doubtAbout(cause), RESOLD);
    memory.reserve(ENTRY_BYTES + 2L * words.length());
    return words;
  }

  private boolean mayBeResold(int use) {
    int component = bills.componentOf(use);
    return namesakes.get(component)
        && (bills.nonMemberOf(use) != null
            || (!bills.hasLines(component) && bills.assemblyOf(use) != component));
  }

  private boolean isOfSought(int use, int sought) {
    int component = bills.componentOf(use);
    return component == sought
        || (namesakes.get(component) && maker.equals(bills.nonMemberOf(use)));
  }

  /**
   * Gives a cause to each assembly above these uses that has none, and marks it. Among several ways
   * down, it takes a shortest, and of those the first by name. So the rows do not depend on the
   * order in which the lines came.
   */
  private void spread(IntStream uses, IntConsumer mark) {
    Comparator<Integer> byName =
        comparing((Integer use) -> parts.nameOf(bills.componentOf(use)))
            .thenComparing(this::supplierOf)
            .thenComparing(use -> parts.makerOf(bills.componentOf(use)));
    IntConsumer climb =
        use -> {
          int assembly = bills.assemblyOf(use);
          if (causes.of(assembly) == NONE) {
            if (through.of(assembly) == NONE) {
              found.push(assembly);
              through.set(assembly, use);
            } else if (byName.compare(use, through.of(assembly)) < 0) {
              through.set(assembly, use);
            }
          }
        };
    int from = found.size();
    uses.forEach(climb);
    for (boolean isFirst = true; from < found.size(); isFirst = false) {
      int to = found.size();
      for (int at = from; at < to; at++) {
        int assembly = found.get(at);
        int component = bills.componentOf(through.of(assembly));
        causes.set(assembly, isFirst ? component : causes.of(component));
        mark.accept(assembly);
      }
      for (; from < to; from++) {
        bills.usesOf(found.get(from)).forEach(climb);
      }
    }
  }

  private Value supplierOf(int use) {
    return bills.nonMemberOf(use) instanceof Value nonMember
        ? nonMember
        : parts.makerOf(bills.componentOf(use));
  }

  /** Null for a supplier's assembly, which is not the asker's to list. */
  private @Nullable Text kindOf(int assembly) {
    return Stream.of(Portfolio.PRODUCT, ASSEMBLY)
        .filter(kind -> judgement.isRoot(assembly, kind))
        .findFirst()
        .orElse(null);
  }

  private Value[] ownRow(int sought) {
    String outsider =
        contains.isEmpty()
            ? "its maker is not a member, and no bill that was read names both; check the spelling"
            : "its maker is not a member";
    Value status =
        sought >= 0
            ? judgement.judge(sought).firstWords()
            : Value.of(
                judgement.isMember(maker)
                    ? "no evidence from its maker; check the spelling"
                    : outsider);
    Value covers = Value.of(Outcome.sentences(List.of(String.join(", ", covered))));
    return new Value[] {part, maker, status, PART, BLANK, Result.FINDING.text(), covers};
  }

  private Value[] row(int assembly) {
    int cause = causes.of(assembly);
    Value status =
        contains.get(assembly)
            ? CONTAINS
            : Value.of(
                "may contain the part, in %.200s from %.200s: %s"
                    .formatted(
                        parts.nameOf(cause),
                        parts.makerOf(cause),
                        doubts.computeIfAbsent(cause, this::wordsFor)));
    int use = through.of(assembly);
    Value line =
        use == NONE
            ? BLANK
            : Value.of(
                "%.200s from %.200s"
                    .formatted(parts.nameOf(bills.componentOf(use)), supplierOf(use)));
    return new Value[] {
      parts.nameOf(assembly),
      parts.makerOf(assembly),
      status,
      requireNonNull(kindOf(assembly)),
      line,
      Result.FINDING.text(),
      BLANK
    };
  }
}
