package org.peerlog.keelworks;

/** A member's {@link Practice}, written as rules that go at the end of the standard ones. */
public final class AddedRules {
  private static final String SUBSTITUTES =
      """

      % Whatever we accept in place of a bought part is a source too.
      .decl substitute(part: text, other: text, supplier: text).
      component(A, Other, S, Q, S) :- bom(A, C, _, Q), substitute(C, Other, S).
      """;

  private static final String ROUTING =
      """

      % What we make ourselves is on the routing, not on the bill.
      .decl routing(assembly: text, part: text).
      component(A, P, self, 1.0, self) :- routing(A, P).
      has_bill(A) :- routing(A, P), P != A.
      """;

  /** Local recursion that comes before the tail call. */
  private static final String SUCCESSORS =
      """

      % A supplier may send any later revision of a part.
      .decl superseded(old: text, new: text).
      successor(Old, New) :- superseded(Old, New).
      successor(Old, New) :- superseded(Old, Next), successor(Next, New).
      component(A, New, S, Q, S) :- bom(A, Old, S, Q), successor(Old, New).
      """;

  private static final String CONCESSIONS =
      """

      % An unexpired concession counts as a certificate.
      .decl concession(part: text, expires: date).
      certificate_of(P, "AS9100", 0001-01-01, Until) :- concession(P, Until), Until >= today.
      """;

  private static final String CERTIFIER =
      """

      % Our certifier keeps our certificates.
      certificate_of(P, "AS9100", 0001-01-01, Until) :- approved@CERTIFIER(P, Until).
      covered_by(P, "AS9100", Until, 0001-01-01) :- approved@CERTIFIER(P, Until).
      """;

  private static final String CERTIFIES =
      """

      % We certify other members' parts.
      .decl approval(part: text, expires: date).
      .export approved.
      .mode approved(+, ?).
      approved(P, Until) :- approval(P, Until).
      """;

  private static final String CONSUMABLES =
      """

      % What is used up in making an assembly is a source, and has nothing inside it.
      .decl consumable(assembly: text, part: text, supplier: text).
      source(A, P, M) :- consumable(A, P, M).
      """;

  private static final String PACKS =
      """

      % A pack is no part, but what it holds is a source.
      .decl pack(assembly: text, part: text, supplier: text).
      source(A, P, M) :- pack(A, C, S), source@S(C, P, M).
      """;

  private AddedRules() {}

  /** Empty for a member that runs the standard rules as they are. */
  public static String of(Keelworks world, int peer) {
    Practice practice = world.practice(peer);
    var text = new StringBuilder();
    practice.standards().stream()
        .filter(standard -> !standard.equals(Paperwork.USUAL_STANDARD))
        .forEach(standard -> text.append("accepted(\"%s\").\n".formatted(standard)));
    return text.append(world.keepsSubstitutesApart(peer) ? SUBSTITUTES : "")
        .append(practice.routing() ? ROUTING : "")
        .append(acceptsSuccessors(world, peer) ? SUCCESSORS : "")
        .append(practice.waivers() ? CONCESSIONS : "")
        .append(
            practice.certifier() == null
                ? ""
                : CERTIFIER.replace("CERTIFIER", practice.certifier()))
        .append(practice.certifies() ? CERTIFIES : "")
        .append(world.sourcing(peer).seals() ? CONSUMABLES : "")
        .append(world.sourcing(peer).hidesOwnParts() ? PACKS : "")
        .toString();
  }

  /** Whether the member declares {@code superseded}. None of its rows names a part on a bill. */
  public static boolean acceptsSuccessors(Keelworks world, int peer) {
    return world.addsRules(peer) && !world.practice(peer).routing();
  }
}
