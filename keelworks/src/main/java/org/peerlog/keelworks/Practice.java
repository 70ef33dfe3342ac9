package org.peerlog.keelworks;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which one member's rules differ from another's.
 *
 * @param substitutes a bought part's accepted substitutes count as sources too
 * @param routing parts made in house are kept apart from the bought ones, in {@code routing}
 * @param standards the standards whose certificates it accepts
 * @param waivers an unexpired waiver counts as a certificate
 * @param certifier the peer that it asks, in place of keeping certificates, if any
 * @param certifies whether other members ask this one
 */
public record Practice(
    boolean substitutes,
    boolean routing,
    List<String> standards,
    boolean waivers,
    @Nullable String certifier,
    boolean certifies) {

  /** The day against which expiry is judged. */
  public static final int TODAY = 20270101;

  /** The member's whole program in the main job, written as its engineers would write it. */
  public String rules() {
    return rules(Sourcing.USUAL);
  }

  public String rules(Sourcing sourcing) {
    return sourcing.declarations()
        + sources(sourcing)
        + "\n"
        + statuses()
        + "\n"
        + whereUsed()
        + certification()
        + BOOKKEEPING;
  }

  private String sources(Sourcing sourcing) {
    String bill = substitutes ? "input" : "bom";
    var text =
        new StringBuilder(
            """
            .decl part(id: text).
            .decl product(id: text).
            .decl bom(assembly: text, part: text, supplier: text).
            .index bom(part).
            .export component, source, status, used_in, uses.

            """);
    if (substitutes) {
      text.append(
          """
          % Whatever we accept in place of a bought part is a source too.
          .decl substitute(part: text, other: text, supplier: text).
          .index substitute(other).
          input(P, C, S) :- bom(P, C, S).
          input(P, Other, S) :- bom(P, C, _), substitute(C, Other, S).

          """);
    }
    text.append(
        """
        component(P, C, S) :- BILL(P, C, S).
        source(P, C, S) :- BILL(P, C, S)%s.
        source(P, X, M) :- BILL(P, C, S)%s, source@S(C, X, M).
        """
            .formatted(sourcing.ifListed(), sourcing.ifCalled())
            .replace("BILL", bill));
    if (routing) {
      text.append(
          """

          % What we make ourselves is on the routing, not on the bill.
          .decl routing(assembly: text, part: text).
          .index routing(part).
          component(P, C, self) :- routing(P, C).
          """);
      text.append(sourcing.hidesOwnParts() ? "" : "source(P, C, self) :- routing(P, C).\n");
      text.append("source(P, X, M) :- routing(P, C), source(C, X, M).\n");
    }
    return text.toString();
  }

  private String statuses() {
    var text = new StringBuilder();
    if (certifier != null) {
      text.append("certified(P) :- approved@\"%s\"(P).\n".formatted(certifier));
    } else {
      text.append(".decl certificate(part: text, standard: text, expires: int).\n");
      standards.forEach(standard -> text.append("accepted(\"%s\").\n".formatted(standard)));
      text.append(
          "certified(P) :- certificate(P, Std, Expires), accepted(Std), Expires >= %s.\n"
              .formatted(TODAY));
    }
    if (waivers) {
      text.append(".decl waiver(part: text, expires: int).\n");
      text.append("certified(P) :- waiver(P, Expires), Expires >= %s.\n".formatted(TODAY));
    }
    return text.append(
            """
            status(P, certified) :- part(P), certified(P).
            status(P, uncertified) :- part(P), not certified(P).
            """)
        .toString();
  }

  private static String whereUsed() {
    return """
    % Where-used: `used_in` starts from a part of ours, `uses` from anyone's part in our assemblies.
    .decl sold(part: text, buyer: text).
    used_in(P, A, M) :- uses(P, A, M).
    used_in(P, A, M) :- sold(P, Buyer), uses@Buyer(P, A, M).
    uses(C, A, self) :- component(A, C, _).
    uses(C, X, M) :- component(A, C, _), used_in(A, X, M).
    """;
  }

  private String certification() {
    return certifies
        ? """

        % We certify other members' parts.
        .decl approval(part: text, expires: int).
        .export approved.
        approved(P) :- approval(P, Expires), Expires >= TODAY.
        """
            .replace("TODAY", Integer.toString(TODAY))
        : "";
  }

  /** What the benchmark adds to any program. */
  public static final String BOOKKEEPING =
      """

      % The version at which the initial load ended.
      .decl loaded(version: int).
      """;
}
