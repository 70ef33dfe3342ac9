package org.peerlog.language;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.peerlog.language.ast.Relation;
import org.peerlog.memory.Fuel;

/**
 * The relations that every peer offers to the forms, whatever its rules are. They are derived from
 * those rules when one is first called. A rule can't name its own peer's without an {@code @}.
 *
 * @param program the peer's relations, in their order, and then the derived ones
 */
public record FormRelations(Program program) {
  private static final String PREFIX = "form__";

  /** Before a relation's name: that relation on the day that is given in an added last column. */
  public static final String ON_DAY = PREFIX + "on_day__";

  /**
   * Has the one row 0 if a part's certificates alone say on which days it passes at this peer, and
   * otherwise 1. It is exported as {@code accepted} is.
   */
  public static final String IS_DATED = PREFIX + "is_dated";

  /** The rows of {@code evidence} with an added 0, and one row with their number and an added 1. */
  private static final String EVIDENCE = PREFIX + "evidence";

  /** Whether a part's {@code evidence} gives any basis but {@code raw} or {@code unknown}. */
  private static final String HAS_BILL = PREFIX + "has_bill";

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

  public static FormRelations of(Program written) {
    return written.attachment(
        FormRelations.class,
        _ -> {
          var kept = new AtomicLong();
          FormRelations made =
              Fuel.observedBy((_, bytes) -> kept.addAndGet(bytes), () -> derive(written));
          written.countAttached(kept.get());
          return made;
        });
  }

  /** A class whose initializer has once run out of its caller's fuel could never be used. */
  static Program parseForFree(String text) {
    return Fuel.paidBy((_, _) -> {}, () -> Program.parse(text));
  }

  private static FormRelations derive(Program written) {
    List<Relation> all = new ArrayList<>(written.relations());
    Stream.concat(EvidenceRules.of(written).stream(), new DatedRules(written).relations().stream())
        .filter(derived -> written.relation(derived.name()) == null)
        .forEach(all::add);
    return new FormRelations(new Program(written, all));
  }
}
