package org.peerlog.acceptance.faults.model;

import java.util.Set;

/**
 * One write. Each shows its id among the sources of the core, so no two versions of a peer give the
 * same answer, and in {@code applied}, so the audit can tell which took effect.
 */
public sealed interface Change {
  String id();

  record Facts(
      String id, Set<Link> unlink, Set<Link> link, Set<String> withdraw, Set<String> approve)
      implements Change {}

  /**
   * @param selfCertifying whether the peer approves its own parts, or the next peer does
   * @param tabled whether the recursive call has work after it, so that it can't be forwarded
   */
  record Rules(String id, String next, boolean selfCertifying, boolean tabled) implements Change {
    public String text() {
      return """
      .decl link(part: text, component: text, supplier: text).
      .decl approved(part: text).
      .decl journal(id: text).
      .export source, status, approved.

      applied("%1$s").
      applied(Id) :- journal(Id).

      source(core, "%1$s", self).
      source(P, C, S) :- link(P, C, S).
      source(P, X, M) :- link(P, C, S), source@S(C, X, M)%2$s.

      part(core). part(a). part(b).
      status(P, certified) :- part(P), %3$s(P).
      status(P, uncertified) :- part(P), not %3$s(P).
      """
          .formatted(
              id,
              tabled ? ", X != nothing" : "",
              selfCertifying ? "approved" : "approved@\"" + next + "\"");
    }
  }
}
