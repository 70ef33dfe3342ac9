package org.peerlog.supply.rules;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;

/**
 * The relations that every peer offers to the forms, whatever its rules are. They are derived from
 * those rules when one is first called. A rule can't name its own peer's without an {@code @}.
 *
 * <p>They come in three sets. The twins are about as large as the rules, and most audits need
 * neither those nor the traces.
 */
public final class FormRelations implements ProgramExtension {
  private static final String PREFIX = "form__";

  /** Before a relation's name: that relation on the day that is given in an added last column. */
  public static final String ON_DAY = PREFIX + "on_day__";

  /**
   * Before a relation's name: has one row, which is 1 if that relation is the same on every day,
   * and otherwise 0. It has that relation's export. The prefix is as long as {@link #ON_DAY}.
   */
  static final String STEADY = PREFIX + "steady__";

  /**
   * Has one row. It is 0 if a part's certificates alone say on which days it passes at this peer,
   * and otherwise at least 1. It is 2 if {@code component} depends on the day, and 3 if {@code
   * source} has rules of its own that do. It is exported as {@code accepted} is.
   */
  public static final String IS_DATED = PREFIX + "is_dated";

  private static final class Derived implements Group {
    private final Map<String, Relation> relations = new LinkedHashMap<>();
    private final int firstNumber;

    /** The dossiers that this peer gives in full. */
    private final Set<String> open = new HashSet<>();

    /** Those that its exports and modes would let it give in full. */
    private final Set<String> allowed = new HashSet<>();

    Derived(Program written, Stream<Relation> derived, int skipped) {
      derived
          .filter(each -> written.relation(each.name()) == null)
          .forEach(each -> relations.put(each.name(), each));
      firstNumber = written.relations().size() + skipped;
    }

    @Override
    public Map<String, Relation> relations() {
      return relations;
    }

    @Override
    public int firstNumber() {
      return firstNumber;
    }
  }

  private record Twins(Derived set) {}

  private record Traces(Derived set) {}

  @Override
  public Program amended(Program written) {
    return EarlierRules.amended(written);
  }

  @Override
  public @Nullable Group groupOf(Program written, String name) {
    return mayHave(name) ? of(written, name) : null;
  }

  /** A count of a part's suppliers would tell anyone which parts a peer buys. */
  @Override
  public boolean isScanSecret(Index index) {
    return StandardRelease.leadsToSuppliers(index);
  }

  @Override
  public Optional<String> warning(Program written) {
    return StandardRelease.warning(written);
  }

  static boolean mayHave(String name) {
    return name.startsWith(PREFIX);
  }

  @Override
  public boolean hasProof(String name) {
    return TraceRules.derives(name) && !TraceRules.PACK_WIDTHS.containsKey(name);
  }

  /** Whether the relation only passes on a part's evidence, which is then not worth keeping. */
  @Override
  public boolean makesEachCallOnce(String name) {
    return mayHave(name) && !name.startsWith(ON_DAY);
  }

  @Override
  public List<String> writtenNames(String name) {
    if (isOfTwins(name) && name.length() > ON_DAY.length()) {
      return List.of(name.substring(ON_DAY.length()));
    }
    if (TraceRules.shownBy(name) instanceof List<String> shown) {
      return shown;
    }
    return DossierRules.SHOWN.getOrDefault(
        name, List.of(name.equals(IS_DATED) ? "accepted" : name));
  }

  @Override
  public List<String> neededExports(String name) {
    return TraceRules.neededExports(name) instanceof List<String> needed
        ? needed
        : ProgramExtension.super.neededExports(name);
  }

  @Override
  public int foldedColumn(Index index) {
    return TraceRules.foldedColumn(index);
  }

  /** For a dossier, how many columns it packs of the first of its {@link #writtenNames}. */
  @Override
  public List<Integer> packWidths(String name) {
    return switch (name) {
      case DossierRules.DOSSIER, DossierRules.RECALL -> List.of(6, 3);
      case DossierRules.OUTLOOK -> List.of(6, 3, 1);
      case PREFIX + "bill" -> List.of(1, 4);
      case PREFIX + "evidence" -> List.of(6);
      default -> TraceRules.PACK_WIDTHS.getOrDefault(name, List.of());
    };
  }

  /**
   * The relation that answers a call of that name: itself, unless it is a dossier that is not open.
   */
  @Override
  public String answering(String name, Program written) {
    if (!DossierRules.SHOWN.containsKey(name) || written.relation(name) != null) {
      return name;
    }
    if (!of(written, name).open.contains(name)) {
      return DossierRules.fallbackOf(name);
    }
    return name.equals(DossierRules.RECALL) && !DossierRules.givesLinesApart(written)
        ? DossierRules.DOSSIER
        : name;
  }

  /**
   * The same, where an earlier version is read. The newest rules decide only what may be shown:
   * whether they are dated has no bearing on that version's answers.
   */
  @Override
  public String allowedBy(String name, Program newest) {
    return !DossierRules.SHOWN.containsKey(name)
            || newest.relation(name) != null
            || of(newest, name).allowed.contains(name)
        ? name
        : DossierRules.fallbackOf(name);
  }

  /** The set that has the relation of that name, if any does. */
  private static Derived of(Program written, String name) {
    if (TraceRules.derives(name)) {
      return attached(written, Traces.class, FormRelations::traces).set;
    }
    return isOfTwins(name)
        ? attached(written, Twins.class, FormRelations::twins).set
        : attached(written, Derived.class, FormRelations::others);
  }

  private static boolean isOfTwins(String name) {
    return name.startsWith(ON_DAY) || name.startsWith(STEADY);
  }

  private static <T> T attached(Program written, Class<T> kind, Function<Program, T> derive) {
    return written.attachment(
        kind,
        _ -> {
          var kept = new AtomicLong();
          T made =
              Fuel.observedBy((_, bytes) -> kept.addAndGet(bytes), () -> derive.apply(written));
          written.countAttached(kept.get());
          return made;
        });
  }

  /** A class whose initializer has once run out of its caller's fuel could never be used. */
  static Program parseForFree(String text) {
    return Fuel.paidBy((_, _) -> {}, () -> Program.parseAsWritten(text));
  }

  private static Twins twins(Program written) {
    List<Relation> twins = new DatedRules(written).twins();
    int skipped = DossierRules.mostRelations() + 1 + TraceRules.mostRelations();
    return new Twins(new Derived(written, twins.stream(), skipped));
  }

  private static Traces traces(Program written) {
    return new Traces(
        new Derived(written, TraceRules.of(written).stream(), DossierRules.mostRelations() + 1));
  }

  private static Derived others(Program written) {
    var dated = new DatedRules(written);
    List<String> allowed =
        DossierRules.SHOWN.keySet().stream()
            .filter(name -> DossierRules.isOpen(name, written))
            .toList();
    Set<String> open =
        allowed.stream()
            .filter(name -> !name.equals(DossierRules.OUTLOOK) || dated.datedness() == 0)
            .filter(
                name ->
                    !(name.equals(DossierRules.RECALL) || name.equals(DossierRules.OUTLOOK))
                        || dated.hasOnlyStandardRules("source"))
            .collect(Collectors.toSet());
    Stream<Relation> derived =
        Stream.concat(DossierRules.of(written, open).stream(), dated.isDatedRelation().stream());
    var made = new Derived(written, derived, 0);
    made.open.addAll(open);
    made.allowed.addAll(allowed);
    return made;
  }
}
