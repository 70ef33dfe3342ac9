package org.peerlog.language;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.language.ast.Relation;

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

  public static boolean mayHave(String name) {
    return name.startsWith(PREFIX);
  }

  /** The name of the peer's own relation that a call of this one rests on. */
  public static String writtenName(String name) {
    if (name.startsWith(ON_DAY) && !name.equals(ON_DAY)) {
      return name.substring(ON_DAY.length());
    }
    return name.equals(IS_DATED) ? "accepted" : name;
  }

  public static FormRelations of(Program written) {
    return written.attachment(FormRelations.class, FormRelations::derive);
  }

  private static FormRelations derive(Program written) {
    List<Relation> all = new ArrayList<>(written.relations());
    new DatedRules(written)
        .relations().stream()
            .filter(derived -> written.relation(derived.name()) == null)
            .forEach(all::add);
    return new FormRelations(
        new Program(written.source(), all, written.indexes(), written.kinds()));
  }
}
