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
import java.util.Arrays;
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

  /** For each part and each use: a few ints, and a place in the sort. */
  private static final int PART_BYTES = 64;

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
  private int[] through = {};

  /** For each assembly, the sought part or one whose contents are unknown. Otherwise NONE. */
  private int[] causes = {};

  WhereUsed(Judgement judgement, Value part, Value maker, MemoryAccount memory) {
    this.judgement = judgement;
    this.parts = judgement.parts();
    this.bills = judgement.bills();
    this.holders = judgement.holders();
    this.part = part;
    this.maker = maker;
    this.memory = memory;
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
    return Stream.concat(
        Stream.<Value[]>of(ownRow(sought)),
        parts
            .listed()
            .filter(each -> each != sought && causes[each] != NONE && kindOf(each) != null)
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
    if (row[3].equals(PART) || through[assembly] == NONE) {
      return judgement.grounds(assembly, judgement.judgeEvidence(assembly), false);
    }
    int cause = causes[assembly];
    return named
        + ", source@Maker(Assembly, %s, %s)."
            .formatted(
                QueryText.constant(parts.nameOf(cause)), QueryText.constant(parts.makerOf(cause)));
  }

  private void findCauses(int sought) {
    memory.reserve((long) PART_BYTES * (parts.size() + bills.uses().count()));
    through = new int[parts.size()];
    causes = new int[parts.size()];
    Arrays.fill(through, NONE);
    Arrays.fill(causes, NONE);
    spread(bills.uses().filter(use -> isOfSought(use, sought)), contains::set);
    var unknown = new BitSet();
    for (int each = 0; each < parts.size(); each++) {
      if (parts.isListed(each)
          && each != sought
          && !contains.get(each)
          && doubtAbout(each) != null) {
        unknown.set(each);
        causes[each] = each;
      }
    }
    spread(
        bills.uses().filter(use -> unknown.get(bills.componentOf(use)) || mayBeResold(use)),
        _ -> {});
    climbAddedSources();
  }

  /** Each round goes up by one rule for {@code source}, and then by the bills. */
  private void climbAddedSources() {
    IntList level =
        IntArrayList.toList(
            holders
                .heldParts()
                .filter(
                    held -> causes[held] != NONE || !parts.isListed(held) || mayBeSought(held)));
    while (!level.isEmpty()) {
      level.sort(parts::compare);
      var next = new IntArrayList();
      for (int held : level.toIntArray()) {
        for (int holder : holders.of(held).toIntArray()) {
          if (causes[holder] == NONE) {
            causes[holder] = holder;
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
    return part.equals(parts.nameOf(held))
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
    memory.reserve(PART_BYTES + 2L * words.length());
    return words;
  }

  private boolean mayBeResold(int use) {
    int component = bills.componentOf(use);
    return part.equals(parts.nameOf(component))
        && (bills.nonMemberOf(use) != null
            || (!bills.hasLines(component) && bills.assemblyOf(use) != component));
  }

  private boolean isOfSought(int use, int sought) {
    int component = bills.componentOf(use);
    return component == sought
        || (maker.equals(bills.nonMemberOf(use)) && part.equals(parts.nameOf(component)));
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
    boolean isFirst = true;
    for (IntList level = IntArrayList.toList(uses); !level.isEmpty(); isFirst = false) {
      var found = new IntArrayList();
      for (int use : level.toIntArray()) {
        int assembly = bills.assemblyOf(use);
        if (causes[assembly] == NONE) {
          if (through[assembly] == NONE) {
            found.add(assembly);
            through[assembly] = use;
          } else if (byName.compare(use, through[assembly]) < 0) {
            through[assembly] = use;
          }
        }
      }
      level = new IntArrayList();
      for (int assembly : found.toIntArray()) {
        int component = bills.componentOf(through[assembly]);
        causes[assembly] = isFirst ? component : causes[component];
        mark.accept(assembly);
        level.addAll(bills.usesOf(assembly));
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
    int cause = causes[assembly];
    Value status =
        contains.get(assembly)
            ? CONTAINS
            : Value.of(
                "may contain the part, in %.200s from %.200s: %s"
                    .formatted(
                        parts.nameOf(cause),
                        parts.makerOf(cause),
                        doubts.computeIfAbsent(cause, this::wordsFor)));
    int use = through[assembly];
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
