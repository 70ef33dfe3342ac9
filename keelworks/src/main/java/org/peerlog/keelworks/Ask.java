package org.peerlog.keelworks;

import java.util.Locale;
import org.peerlog.keelworks.graph.Parts;

/**
 * One question, put at one peer.
 *
 * @param other the second airframe of a comparison, and otherwise {@link Parts#NONE}
 */
public record Ask(Form form, int origin, long subject, long other) {
  /** The main job and the guards' questions, as an auditor would write them. */
  public enum Form {
    AUDIT("?- source@MAKER(SUBJECT, Part, Maker), status@Maker(Part, Status)."),
    /** The audit as this query, even where {@link #AUDIT} would be asked as a form. */
    PLAIN(AUDIT.template),
    LEFT_RECURSIVE(
        """
        upstream(X, M) :- component@MAKER(SUBJECT, X, M).
        upstream(X, M) :- upstream(C, S), component@S(C, X, M).
        ?- upstream(Part, Maker), status@Maker(Part, Status).\
        """),
    WHERE_USED("?- used_in@MAKER(SUBJECT, Assembly, Maker)."),
    TAINTED("?- product(A), source(A, _X, _M), status@_M(_X, uncertified)."),
    CLEAN(
        """
        tainted(A) :- source(A, X, M), status@M(X, uncertified).
        ?- product(A), not tainted(A).\
        """),
    COMMON("?- source@MAKER(SUBJECT, Part, Maker), source@MAKER(OTHER, Part, Maker)."),
    ONLY_IN_ONE("?- source@MAKER(SUBJECT, Part, Maker), not source@MAKER(OTHER, Part, Maker)."),
    COUNTS(
        """
        ?- component@MAKER(SUBJECT, Sub, Supplier),
           N = count { X, M : source@Supplier(Sub, X, M), status@M(X, uncertified) }.\
        """),
    /** All the origin's {@link Portfolios products}. It is only ever asked as a form. */
    PORTFOLIO("portfolio");

    private final String template;

    Form(String template) {
      this.template = template;
    }

    /** Whether it reads the origin's private list of products, and so needs the owner's token. */
    public boolean needsOwner() {
      return this == TAINTED || this == CLEAN;
    }

    public String id() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  public static Ask audit(int origin, long subject) {
    return new Ask(Form.AUDIT, origin, subject, Parts.NONE);
  }

  public static Ask portfolio(int origin) {
    return new Ask(Form.PORTFOLIO, origin, Parts.NONE, Parts.NONE);
  }

  /** Under the standard rules, the main job is asked as auditors ask it: with this form. */
  public boolean isUpstreamForm(Keelworks world) {
    return form == Form.AUDIT && world.hasStandardRules();
  }

  /** The same question at the same peer, as a query if it would be a form. */
  public Ask asQuery(Keelworks world) {
    return isUpstreamForm(world) ? new Ask(Form.PLAIN, askedAt(world), subject, other) : this;
  }

  /** The form audits only the asked peer's own parts. */
  public int askedAt(Keelworks world) {
    return isUpstreamForm(world) ? Parts.maker(subject) : origin;
  }

  public String text(Keelworks world) {
    return subject == Parts.NONE
        ? form.template
        : form.template
            .replace("MAKER", world.peers().get(Parts.maker(subject)))
            .replace("SUBJECT", '"' + Parts.name(subject) + '"')
            .replace("OTHER", '"' + Parts.name(other) + '"');
  }
}
