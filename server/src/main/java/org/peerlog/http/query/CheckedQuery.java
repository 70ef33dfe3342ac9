package org.peerlog.http.query;

import java.util.List;
import org.peerlog.engine.api.Question;
import org.peerlog.http.exchange.Call;
import org.peerlog.http.format.QueryRequest;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.language.ast.Term;

/** What came of reading a request's query by its origin's rules, at the version that it names. */
sealed interface CheckedQuery {
  /**
   * @param current the latest rules, whose exports apply even to an old version
   */
  record Sound(QueryRequest request, Query query, Program program, Program current)
      implements CheckedQuery {
    Question askedIn(Call call) {
      var asker = new Question.Asker(call.caller().name(), call.isOwner());
      return new Question(
              call.peer(), asker, query, request.asOf(), request.today(), request.deadline())
          .after(call.exchange().sinceArrival());
    }

    List<String> columns() {
      return query.columns().stream().map(Term.Variable::name).toList();
    }
  }

  /** Without that version's rules, the query has no meaning. */
  record Gone(QueryRequest request, String detail) implements CheckedQuery {}
}
