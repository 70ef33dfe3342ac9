package org.peerlog.engine.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.fairness.Asker;
import org.peerlog.language.Query;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/**
 * A query as a client asked it.
 *
 * @param origin the peer where it was asked
 * @param token the name of the token that asked
 * @param isOwner whether the query's own text may read the origin's private relations
 * @param query checked against that peer's rules, at its version in {@code asOf} if it has one
 * @param asOf versions by peer name
 * @param today the value of {@code today} in every rule, at every peer
 * @param timeLeft until the deadline
 * @param waited since it was asked
 * @param wantsProof whether each row is to be a {@link org.peerlog.proof.Proof} of the body
 * @param source null unless the peer's other copy may coordinate it
 */
public record Question(
    Peer origin,
    String token,
    boolean isOwner,
    Query query,
    Map<String, Long> asOf,
    Date today,
    Duration timeLeft,
    Duration waited,
    boolean wantsProof,
    @Nullable Source source) {
  /** What the query was read from. It is short, since the other copy reads it on a worker. */
  public record Source(String text, Map<String, Value> parameters) {
    public static final int MOST_BYTES = 2048;
    public static final int MOST_PARAMETERS = 32;

    /** Null if it is not short. A parameter that the text does not use may have any name. */
    public static @Nullable Source of(String text, Map<String, Value> parameters) {
      boolean isShort =
          text.length() <= MOST_BYTES
              && text.getBytes(UTF_8).length <= MOST_BYTES
              && parameters.size() <= MOST_PARAMETERS
              && parameters.keySet().stream().allMatch(text::contains);
      return isShort ? new Source(text, parameters) : null;
    }
  }

  public Question(
      Peer origin,
      String token,
      boolean isOwner,
      Query query,
      Map<String, Long> asOf,
      Date today,
      Duration timeLeft,
      boolean wantsProof) {
    this(origin, token, isOwner, query, asOf, today, timeLeft, Duration.ZERO, wantsProof, null);
  }

  public Question(
      Peer origin,
      String token,
      boolean isOwner,
      Query query,
      Map<String, Long> asOf,
      Date today,
      Duration timeLeft) {
    this(origin, token, isOwner, query, asOf, today, timeLeft, false);
  }

  public Asker asker() {
    return new Asker(origin.id(), token);
  }

  public int answerWidth() {
    return wantsProof ? 1 : query.columns().size();
  }

  /** The same question, once some of its time has gone. */
  public Question after(Duration spent) {
    return new Question(
        origin,
        token,
        isOwner,
        query,
        asOf,
        today,
        spent.compareTo(timeLeft) < 0 ? timeLeft.minus(spent) : Duration.ZERO,
        waited.plus(spent),
        wantsProof,
        source);
  }

  public Question withSource(@Nullable Source given) {
    return new Question(
        origin, token, isOwner, query, asOf, today, timeLeft, waited, wantsProof, given);
  }

  /** Another question from the same asker. */
  public Question about(Query other, Map<String, Long> versions, boolean proof) {
    return new Question(origin, token, isOwner, other, versions, today, timeLeft, proof);
  }
}
