package org.peerlog.server.http.query;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.access.UnauthenticatedException;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Refusal;

/**
 * Whether a client may still be sent its answer. The engine checks exports while it works, but rows
 * can wait here for a slow reader long after that.
 */
final class ReadRight {
  private final Call call;
  private final Query query;

  /** The newest rules that are known to allow all that the query has read. */
  private Program allowedBy;

  ReadRight(Call call, Query query, Program allowedBy) {
    this.call = call;
    this.query = query;
    this.allowedBy = allowedBy;
  }

  /** Null while the client's token is good. */
  @Nullable Refusal refusalOfToken() {
    try {
      call.exchange().requireLiveToken();
      return null;
    } catch (UnauthenticatedException e) {
      return Refusal.of(e);
    }
  }

  /** A relation that the query may have read at the asked peer and may not now, or else null. */
  @Nullable String withdrawnRelation() {
    if (call.isOwner()
        || !(call.copy().open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest))
        || latest.currentProgram().equals(allowedBy)) {
      return null;
    }
    Program newer = latest.currentProgram();
    String withdrawn =
        ownRelations().filter(name -> isNarrowed(name, newer)).findFirst().orElse(null);
    if (withdrawn == null) {
      allowedBy = newer;
    }
    return withdrawn;
  }

  private Stream<String> ownRelations() {
    Stream<Literal> inRules =
        query.relations().stream()
            .flatMap(relation -> relation.rules().stream())
            .flatMap(rule -> rule.body().stream());
    return Stream.concat(query.body().stream(), inRules)
        .flatMap(Literal::atoms)
        .filter(
            atom ->
                !(atom.peer() instanceof Term.Constant(var peer))
                    || peer.equals(call.peer().name()))
        .flatMap(atom -> ProgramExtension.installed().writtenNames(atom.relation()).stream());
  }

  private boolean isNarrowed(String name, Program newer) {
    return allowedBy.relation(name) instanceof Relation was
        && isForAuditors(was)
        && !(newer.relation(name) instanceof Relation now
            && isForAuditors(now)
            && was.modes().alternatives().stream()
                .allMatch(mode -> now.modes().accept(column -> (mode >>> column & 1) != 0)));
  }

  private boolean isForAuditors(Relation relation) {
    Text own = call.peer().name();
    return relation.export().admits(own, own, own);
  }
}
