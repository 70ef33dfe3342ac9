package org.peerlog.server.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.Engine;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;

/** A node with no engine, whose clock and links a test works by hand. */
public final class FakeAdmissionHost implements Admissions.Host {
  static final Verdict COMPLETE =
      new Verdict(
          List.of(), Map.of(), new Verdict.Stats(0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0), Map.of());

  private static final Query QUERY = Query.parse("p(1). ?- p(X).", Program.EMPTY);

  public volatile long now;
  public boolean hasMemory = true;
  long sites;
  int nodes = 1;
  final Queue<Map.Entry<Integer, byte[]>> sent = new ArrayDeque<>();

  private final SplittableRandom ids = new SplittableRandom(2);

  public static Question question(Asker asker, long millisLeft) {
    return question(asker, QUERY, millisLeft);
  }

  static Question question(Asker asker, Query query, long millisLeft) {
    return new Question(
        new Peer(asker.member(), Value.of("acme"), 0, 1),
        asker.token(),
        false,
        query,
        Map.of(),
        Dates.TODAY,
        Duration.ofMillis(millisLeft));
  }

  /** As the API reads it, with the rules of the peer where it is asked. */
  static Question readBy(Program rules, String text, Asker asker, long millisLeft) {
    Question plain = question(asker, Query.parse(text, rules), millisLeft);
    return new Question(
        plain.origin(),
        plain.token(),
        plain.isOwner(),
        plain.query(),
        plain.asOf(),
        plain.epochs(),
        plain.notBefore(),
        plain.today(),
        plain.timeLeft(),
        plain.waited(),
        plain.evidence(),
        plain.isFresh(),
        new Question.ReadBy(1, rules));
  }

  @Override
  public long nowMillis() {
    return now;
  }

  @Override
  public long randomLong() {
    return ids.nextLong();
  }

  @Override
  public void submit(long query, Consumer<Engine> event) {}

  @Override
  public void send(int node, byte[] frame) {
    sent.add(Map.entry(node, frame));
  }

  @Override
  public void probe(int node) {}

  @Override
  public long sites() {
    return sites;
  }

  @Override
  public int nodes() {
    return nodes;
  }

  @Override
  public boolean hasMemory() {
    return hasMemory;
  }
}
