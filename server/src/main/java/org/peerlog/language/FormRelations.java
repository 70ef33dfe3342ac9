package org.peerlog.language;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Relation;
import org.peerlog.memory.Fuel;

/**
 * The relations that every peer offers to the forms, whatever its rules are. They are derived from
 * those rules when one is first called. A rule can't name its own peer's without an {@code @}.
 *
 * <p>They come in two sets. The twins are about as large as the rules, and most audits need none.
 */
public final class FormRelations {
  private static final String PREFIX = "form__";

  /** Before a relation's name: that relation on the day that is given in an added last column. */
  public static final String ON_DAY = PREFIX + "on_day__";

  /**
   * Has one row. It is 0 if a part's certificates alone say on which days it passes at this peer,
   * and otherwise at least 1. It is 2 if {@code component} depends on the day, and 3 if {@code
   * source} has rules of its own that do. It is exported as {@code accepted} is.
   */
  public static final String IS_DATED = PREFIX + "is_dated";

  /** The rows of {@code evidence} with an added 0, and one row with their number and an added 1. */
  private static final String EVIDENCE = PREFIX + "evidence";

  /** Whether a part's {@code evidence} gives any basis but {@code raw} or {@code unknown}. */
  private static final String HAS_BILL = PREFIX + "has_bill";

  /** How many the set without the twins has. */
  private static final int MOST_OTHERS = 3;

  private final Map<String, Relation> relations = new LinkedHashMap<>();
  private final int firstNumber;

  private record Twins(FormRelations set) {}

  private FormRelations(Program written, Stream<Relation> derived, int skipped) {
    derived
        .filter(each -> written.relation(each.name()) == null)
        .forEach(each -> relations.put(each.name(), each));
    firstNumber = written.relations().size() + skipped;
  }

  public static boolean mayHave(String name) {
    return name.startsWith(PREFIX);
  }

  /** Whether the relation only passes on a part's evidence, which is then not worth keeping. */
  public static boolean asksOncePerPart(String name) {
    return name.equals(EVIDENCE) || name.equals(HAS_BILL);
  }

  /** The name of the peer's own relation that a call of this one rests on. */
  public static String writtenName(String name) {
    if (name.startsWith(ON_DAY) && !name.equals(ON_DAY)) {
      return name.substring(ON_DAY.length());
    }
    return switch (name) {
      case IS_DATED -> "accepted";
      case EVIDENCE, HAS_BILL -> "evidence";
      default -> name;
    };
  }

  /** The set that has the relation of that name, if any does. */
  public static FormRelations of(Program written, String name) {
    return name.startsWith(ON_DAY)
        ? attached(written, Twins.class, FormRelations::twins).set
        : attached(written, FormRelations.class, FormRelations::others);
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

  public @Nullable Relation relation(String name) {
    return relations.get(name);
  }

  public Collection<Relation> relations() {
    return relations.values();
  }

  /** How many relations come before these, in a numbering of all that the peer has. */
  public int firstNumber() {
    return firstNumber;
  }

  /** A class whose initializer has once run out of its caller's fuel could never be used. */
  static Program parseForFree(String text) {
    return Fuel.paidBy((_, _) -> {}, () -> Program.parse(text));
  }

  private static Twins twins(Program written) {
    List<Relation> twins = new DatedRules(written).twins();
    return new Twins(new FormRelations(written, twins.stream(), MOST_OTHERS));
  }

  private static FormRelations others(Program written) {
    return new FormRelations(
        written,
        Stream.concat(
            EvidenceRules.of(written).stream(), new DatedRules(written).isDatedRelation().stream()),
        0);
  }
}
