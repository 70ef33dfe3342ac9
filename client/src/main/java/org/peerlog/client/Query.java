package org.peerlog.client;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A question for a peer.
 *
 * @param text empty for a form
 * @param form the name of one of the node's forms, or null
 * @param parameters the value of each {@code $name} in the text; see {@link Values}
 * @param versions pins these peers to past versions; the others use their latest
 * @param epochs those that some of these versions must have; see {@link Verdict#epochs}
 * @param notBefore a peer in {@code versions} that served a later one by its time here uses that
 * @param admitted an earlier verdict's, so that a form takes no later member for one; or null
 * @param today the value of {@code today} in all rules; null for the peer's date in UTC
 * @param fresh uses nothing that the node has kept from earlier queries
 * @param profile asks for the work done at each peer, in the verdict
 * @param sign asks the node to sign the answer, in the verdict
 */
public record Query(
    String text,
    @Nullable String form,
    Map<String, Object> parameters,
    Duration deadline,
    Map<String, Long> versions,
    Map<String, String> epochs,
    Map<String, Instant> notBefore,
    @Nullable Long admitted,
    @Nullable LocalDate today,
    boolean fresh,
    boolean profile,
    boolean sign) {
  public static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(30);

  public Query {
    parameters = Map.copyOf(parameters);
    versions = Map.copyOf(versions);
    epochs = Map.copyOf(epochs);
    notBefore = Map.copyOf(notBefore);
  }

  public static Query of(String text) {
    return new Query(
        text,
        null,
        Map.of(),
        DEFAULT_DEADLINE,
        Map.of(),
        Map.of(),
        Map.of(),
        null,
        null,
        false,
        false,
        false);
  }

  /** One of the node's forms, such as {@code upstream}. Give its parameters {@link #with}. */
  public static Query ofForm(String name) {
    return new Query(
        "",
        name,
        Map.of(),
        DEFAULT_DEADLINE,
        Map.of(),
        Map.of(),
        Map.of(),
        null,
        null,
        false,
        false,
        false);
  }

  /** Gives {@code $name} a value, which can never change the shape of the query. */
  public Query with(String name, Object value) {
    return with(Map.of(name, value));
  }

  public Query with(Map<String, ?> values) {
    var all = new HashMap<>(parameters);
    all.putAll(values);
    return new Query(
        text, form, all, deadline, versions, epochs, notBefore, admitted, today, fresh, profile,
        sign);
  }

  public Query within(Duration deadline) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  public Query asOf(Map<String, Long> versions) {
    return asOf(versions, Map.of());
  }

  public Query asOf(Map<String, Long> versions, Map<String, String> epochs) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  public Query notBefore(Map<String, Instant> notBefore) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  /** See {@link Verdict#admitted}. A node of 0.4.0 refuses it unless it is null. */
  public Query among(@Nullable Long admitted) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  public Query on(@Nullable LocalDate today) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  /**
   * At the versions and on the date of an earlier answer, so that it gives that answer again. A
   * form is also asked {@link #among} its members, unless it is {@link #signed}.
   */
  public Query repeating(Verdict verdict) {
    boolean pinsMembers = form != null && !sign && !verdict.versions().isEmpty();
    return asOf(verdict.versions(), verdict.epochs())
        .on(verdict.today())
        .among(pinsMembers ? verdict.admitted() : null);
  }

  /** A node of 0.3.0, which keeps nothing, refuses it if it is true. */
  public Query fresh(boolean fresh) {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        profile,
        sign);
  }

  public Query profiled() {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        admitted,
        today,
        fresh,
        true,
        sign);
  }

  /** A node signs only for its present members, so this undoes {@link #among}. */
  public Query signed() {
    return new Query(
        text,
        form,
        parameters,
        deadline,
        versions,
        epochs,
        notBefore,
        null,
        today,
        fresh,
        profile,
        true);
  }

  /** The body of a request for it, which the caller may add to. */
  Map<String, Object> body() {
    var body = new LinkedHashMap<String, Object>();
    body.put(form == null ? "query" : "form", form == null ? text : form);
    body.put("deadline_ms", deadline.toMillis());
    if (!parameters.isEmpty()) {
      body.put("parameters", parameters);
    }
    if (!versions.isEmpty()) {
      body.put("as_of", versions);
    }
    if (!epochs.isEmpty()) {
      body.put("epochs", epochs);
    }
    if (!notBefore.isEmpty()) {
      var millis = new HashMap<String, Long>();
      notBefore.forEach((peer, time) -> millis.put(peer, time.toEpochMilli()));
      body.put("not_before_ms", millis);
    }
    if (admitted != null) {
      body.put("admitted", admitted);
    }
    if (today != null) {
      body.put("today", today.toString());
    }
    if (fresh) {
      body.put("fresh", true);
    }
    if (profile) {
      body.put("profile", true);
    }
    if (sign) {
      body.put("sign", true);
    }
    return body;
  }
}
