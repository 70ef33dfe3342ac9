package org.peerlog.supply.form;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.StandardRelease;

/**
 * A {@link SavedQuery} that is ready to be asked: it writes the engine's query, and works out its
 * own rows from that query's. To add a kind of form, implement this, and list it in {@link
 * FormKinds}.
 */
public interface Form {
  /**
   * @param name a saved query's id, which may have one of the package's suffixes
   * @throws IllegalArgumentException if there is no such form, or the values don't fit it
   */
  static Form of(JsonNode savedQueries, String name, Map<String, Value> values, Directory members) {
    Form form = FormKinds.of(new SavedQuery(savedQueries, name, values, members));
    var _ = form.query(); // Throws if it can't be written.
    return form;
  }

  SavedQuery saved();

  /**
   * The engine's query.
   *
   * @param waiverColumns see {@link Waivers#columnsIn}
   * @param term what stands for each parameter
   */
  String text(int waiverColumns, UnaryOperator<String> term);

  /** Null if the form's rows are those of its query. */
  @Nullable Summary summary(Text origin, Date today, MemoryAccount memory);

  /** False if the asked peer's rules are too old for what the form works out. */
  default boolean fits(Program program) {
    return !StandardRelease.isTooOldForForms(program);
  }

  /**
   * @param mayRead whether the asker may read a relation. A refusal must tell of no other
   * @throws IllegalArgumentException if the asked peer's facts leave the form no meaning
   */
  default void check(Snapshot origin, Predicate<String> mayRead) {}

  default String name() {
    return saved().name();
  }

  /** Its first text parameter, which is what differs from one request to the next. */
  default @Nullable Text subject() {
    return saved().subject();
  }

  /**
   * This form with those values, without writing its shape again. Null if more than its subject
   * differs.
   */
  default @Nullable Form withSubjectOf(Map<String, Value> values, Directory members) {
    return saved().withSubjectOf(values, members) instanceof SavedQuery other
        ? FormKinds.of(other)
        : null;
  }

  /**
   * Names the members among which it is judged. The directory numbers peers in the order of their
   * admission, and never reuses a number, so this means the same at every node.
   */
  default int admitted() {
    return saved().members().admitted();
  }

  /**
   * This form as it was judged when it had that {@link #admitted}.
   *
   * @throws IllegalArgumentException if that is more than it has now
   */
  default Form amongFirst(long admitted) {
    return FormKinds.of(saved().amongFirst(admitted));
  }

  /** Whether waivers count in its answer. */
  default boolean isJudged() {
    return saved().has("judge") && !(this instanceof PlainForm);
  }

  /**
   * This form for one answer.
   *
   * @param waivers null if its query is to fetch them
   */
  default Form with(OriginFacts facts, @Nullable StoredWaivers waivers) {
    return FormKinds.of(saved().with(facts, waivers));
  }

  /**
   * Has its summaries read the asked peer at that verdict's version.
   *
   * @throws UnreadableException if its stored waivers can't be read there
   */
  default void follow(Verdict verdict) {
    if (saved().originFacts() instanceof OriginFacts facts) {
      facts.follow(verdict);
    }
    if (saved().storedWaivers() instanceof StoredWaivers waivers && waivers.isUsed()) {
      waivers.open();
    }
  }

  /** What the engine is asked at a peer with the standard rules. */
  default String query() {
    return text(Waivers.COLUMNS, saved()::constantOf);
  }

  /** What the engine is asked at a peer with these rules. */
  default String queryFor(Program program) {
    String text = text(saved().waiverColumnsIn(program), saved()::constantOf);
    return withFreeNames(fittedTo(program, text), taken -> program.relation(taken) != null);
  }

  /** As {@link #queryFor}, but the same for every subject, and before {@link #withFreeNames}. */
  default String shapeFor(Program program) {
    int columns = saved().waiverColumnsIn(program);
    return fittedTo(program, saved().shape(columns, term -> text(columns, term)));
  }

  private String fittedTo(Program program, String text) {
    return isJudged() ? EvidenceQuery.withOwnSuppliers(text, program) : text;
  }

  /**
   * Renames those of a form's rules whose names are taken at the peer, since its asker did not
   * choose them.
   */
  static String withFreeNames(String query, Predicate<String> isTaken) {
    return QueryText.withFreeNames(query, isTaken);
  }
}
