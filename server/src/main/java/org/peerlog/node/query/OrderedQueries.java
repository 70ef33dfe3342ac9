package org.peerlog.node.query;

import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.peerlog.engine.api.Queries;
import org.peerlog.engine.api.Question;
import org.peerlog.language.ast.Ordering;
import org.peerlog.memory.MemoryBudget;

/**
 * Adds {@code order by} and {@code limit} to queries, by putting an {@link OrderedAnswer} between
 * the engine and the client. Any other query passes through untouched.
 *
 * @param executor hands sorted rows to clients, which for a million rows would hold up a worker
 */
public record OrderedQueries(Queries unordered, MemoryBudget memory, Executor executor)
    implements Queries {
  @Override
  public CompletionStage<Admission> admit(Question question) {
    CompletionStage<Admission> decision = unordered.admit(question);
    if (!(question.query().ordering() instanceof Ordering ordering)) {
      return decision;
    }
    return decision.thenApply(
        admission ->
            admission instanceof Admitted admitted
                ? new OrderedAnswer(admitted, question, ordering, memory, executor)
                : admission);
  }
}
