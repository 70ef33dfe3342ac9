package org.peerlog.simulation.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Habits.Lines;
import org.peerlog.simulation.workload.Habits.Status;

/**
 * Audits among members with {@link Habits} of their own: they list parts that they do not call,
 * call parts that they do not list, and ask certifiers, which may ask others.
 *
 * <p>No answer holds a name that {@link #SECRET} matches, so few nodes may ever see one.
 */
public final class OwnRules implements Workload {
  /** A part that is called and never listed, a certifier's file, or its note on one. */
  public static final Pattern SECRET = Pattern.compile("(?:hidden|file|case|note)\\d{3}");

  private static final List<String> RELATIONS =
      List.of("source", "status", "certified", "bom", "bad", "approved", "withdrawn", "opinion");

  private static final String COMMON =
      """
      .decl part(id: text). .decl bad(id: text). .decl never(id: text).
      .decl sealed(id: text). .decl kit(id: text).
      .decl bom(whole: text, part: text, maker: text).
      .decl through(whole: text, part: text, maker: text).
      .decl filed(part: text, file: text, certifier: text).
      .decl approval(subject: text, note: text). .decl withdrawn(note: text).
      .decl referred(subject: text, case: text, certifier: text).
      seasonal(C) :- sealed(C), today > 2027-01-04.
      approved(Subject, Note) :- approval(Subject, Note).
      opinion(Subject, good) :- approved(Subject, _).
      opinion(Subject, doubted) :- approval(Subject, Note), withdrawn(Note).
      """;

  private static final List<String> REFERRALS =
      List.of(
          "approved(Subject, Note) :- referred(Subject, Case, C), approved@C(Case, Note).",
          "approved(Subject, Note) :- referred(Subject, Case, C), approved@C(Case, Note),"
              + " not withdrawn(Note).");

  private static final List<String> QUERIES =
      List.of(
          "?- $walk, status@M(X, S).",
          "?- $walk, status@M(X, S).",
          "?- $walk, status@M(X, S).",
          "?- $walk.",
          "?- source@$maker($part, _X, M), status@M(_X, S).",
          "?- $walk, not status@M(X, good).",
          "?- $walk, certified@M(X).",
          "?- $walk, not certified@M(X).",
          "?- $walk, bom@M(X, C, S).",
          "?- $walk, status@M(X, S), not bad@M(X).",
          "?- N = count { X, M : $walk, status@M(X, bad) }.",
          "row(X, M, none) :- $walk. row(X, M, S) :- $walk, status@M(X, S). ?- row(X, M, S).",
          "$seeds ?- seed(_P, _S), source@_S(_P, X, M), status@M(X, S).",
          "$seeds all(P, S) :- seed(P, S). all(X, M) :- seed(P, S), source@S(P, X, M). ?- all(X,"
              + " M), status@M(X, T).");

  private final Dice dice;
  private final Flaws flaws;
  private final List<String> peers;
  private final SupplyGraph graph;
  private final List<String> names = new ArrayList<>();
  private final List<String> makers = new ArrayList<>();
  private final List<String> certifiers;

  /** By secret, the peers that may see it. */
  private final Map<String, Set<String>> insiders = new HashMap<>();

  /** Those whose exports the simulation draws. Each peer narrows the others itself. */
  private final List<String> leftToChance;

  private final double oddShare;
  private final double certifiedShare;
  private final double referredShare;
  private final double markedShare;
  private final double narrowShare;
  private final double narrowShareOfApprovals;
  private final double modeShare;

  public OwnRules(Dice dice) {
    this.dice = dice;
    flaws = new Flaws(dice.chance(0.1), dice.chance(0.1), /* paradoxes= */ false);
    peers = IntStream.range(0, (int) dice.magnitude(3, 24)).mapToObj(i -> "m" + i).toList();
    certifiers = peers.subList(peers.size() - dice.between(1, 3), peers.size());
    graph = new SupplyGraph(dice, (int) dice.magnitude(10, peers.size() < 6 ? 180 : 110));
    oddShare = dice.pick(0, 20, 50, 100, 100) / 100.0;
    certifiedShare = dice.pick(0, 0, 20, 50, 100) / 100.0;
    referredShare = dice.pick(0, 0, 20, 70) / 100.0;
    markedShare = dice.pick(5, 20, 50) / 100.0;
    narrowShare = dice.pick(0, 0, 0, 5, 25) / 100.0;
    narrowShareOfApprovals = dice.pick(0, 0, 50, 100) / 100.0;
    modeShare = dice.pick(0, 30, 100) / 100.0;
    leftToChance = dice.chance(0.5) ? RELATIONS : List.of();
    drawParts();
    IntStream.range(0, graph.parts()).forEach(this::shareSecretsOf);
  }

  /** Makers often make several levels, and in half the consortia the last peer only certifies. */
  private void drawParts() {
    List<String> candidates = peers.subList(0, peers.size() - dice.below(2));
    double ownShare = dice.pick(0, 30, 60, 85) / 100.0;
    double hiddenShare = dice.pick(0, 0, 10, 40) / 100.0;
    for (int part = 0; part < graph.parts(); part++) {
      int whole = wholesOf(part).findFirst().orElse(part);
      makers.add(whole < part && dice.chance(ownShare) ? makers.get(whole) : dice.pick(candidates));
      names.add(numbered(part > 0 && dice.chance(hiddenShare) ? "hidden" : "part", part));
    }
  }

  private void shareSecretsOf(int part) {
    String maker = makers.get(part);
    Set<String> users = new HashSet<>(List.of(maker));
    wholesOf(part).forEach(whole -> users.add(makers.get(whole)));
    insiders.put(numbered("hidden", part), users);
    String first = certifierOf(maker);
    String second = certifierOf(first);
    insiders.put(numbered("file", part), new HashSet<>(List.of(maker, first)));
    insiders.put(numbered("case", part), new HashSet<>(List.of(first, second)));
    insiders.put(numbered("note", part), new HashSet<>(List.of(maker, first, second)));
  }

  private IntStream wholesOf(int part) {
    return IntStream.range(0, graph.parts()).filter(whole -> graph.children(whole).contains(part));
  }

  public boolean maySee(String peer, String secret) {
    return insiders.getOrDefault(secret, Set.of()).contains(peer);
  }

  String certifierOf(String peer) {
    return certifiers.get((peers.indexOf(peer) + 1) % certifiers.size());
  }

  String makerOf(String part) {
    return makers.get(names.indexOf(part));
  }

  public ProbeStarts probeStarts() {
    var adornment = new Adornment(new byte[] {Adornment.BOUND, 0, 1});
    return new ProbeStarts(new Goal("source", adornment, Evidence.NONE), "bom");
  }

  @Override
  public Flaws flaws() {
    return flaws;
  }

  @Override
  public List<String> peers() {
    return peers;
  }

  @Override
  public List<String> relations() {
    return leftToChance;
  }

  @Override
  public String rules(String peer) {
    var habits =
        new Habits(
            drawLines(),
            drawLines(),
            dice.chance(0.8),
            dice.chance(certifiedShare) ? dice.pick(List.of(Status.values())) : Status.OWN_RECORDS);
    var lines = new ArrayList<>(List.of(habits.rules(dice, certifierOf(peer)), COMMON));
    if (referredShare > 0) {
      lines.add(dice.pick(REFERRALS));
    }
    if (flaws.hazards() && dice.chance(0.3)) {
      lines.add(
          dice.pick(
              "approved(Subject, none) :- approval(Subject, Note), withdrawn(Note), Note / 0 > 1.",
              "source(P, C, S) :- bom(P, C, S), kit(P), P / 0 > 1."));
    }
    if (dice.chance(modeShare)) {
      lines.add(".mode source(+, ?, ?). .mode approved(+, ?). .mode opinion(+, ?).");
      lines.add(dice.chance(0.03) ? ".mode status(+, +)." : ".mode status(+, ?).");
    }
    if (leftToChance.isEmpty()) {
      RELATIONS.forEach(relation -> lines.add(export(relation, peer)));
    }
    return String.join("\n", lines);
  }

  private Lines drawLines() {
    return dice.chance(0.6 * oddShare) ? dice.pick(List.of(Lines.values())) : Lines.ALL;
  }

  /** A narrow one leaves out some peers, or all but those that deal with this one. */
  private String export(String relation, String peer) {
    if (!dice.chance(relation.equals("approved") ? narrowShareOfApprovals : narrowShare)) {
      return ".export %s.".formatted(relation);
    }
    List<String> admitted =
        dice.chance(0.5)
            ? dice.shuffled(peers).subList(dice.between(1, peers.size() / 2), peers.size())
            : peers.stream().filter(other -> dealsWith(other, peer)).toList();
    return dice.chance(0.2)
        ? ""
        : ".export %s to %s.".formatted(relation, String.join(", ", admitted));
  }

  private boolean dealsWith(String caller, String peer) {
    return caller.equals(peer)
        || certifierOf(caller).equals(peer)
        || IntStream.range(0, graph.parts())
            .filter(part -> makers.get(part).equals(peer))
            .flatMap(this::wholesOf)
            .anyMatch(whole -> makers.get(whole).equals(caller));
  }

  @Override
  public List<Fact> facts(String peer) {
    List<Fact> facts = new ArrayList<>();
    for (int part = 0; part < graph.parts(); part++) {
      String certifier = certifierOf(makers.get(part));
      if (makers.get(part).equals(peer)) {
        addPart(part, facts);
      }
      if (certifier.equals(peer)) {
        addPaperwork(part, names.get(part), facts);
        addPaperwork(part, numbered("file", part), facts);
      }
      if (certifierOf(certifier).equals(peer) && dice.chance(0.8)) {
        facts.add(fact("approval", numbered("case", part), numbered("note", part)));
      }
    }
    return facts;
  }

  private void addPart(int part, List<Fact> facts) {
    String name = names.get(part);
    facts.add(fact("part", name));
    facts.add(fact("filed", name, numbered("file", part), orGhost(certifierOf(makers.get(part)))));
    mark(name, List.of("bad", "kit"), facts);
    for (int child : graph.children(part)) {
      boolean isUnlisted = SECRET.matcher(names.get(child)).matches() || dice.chance(0.05);
      facts.add(
          fact(isUnlisted ? "through" : "bom", name, names.get(child), orGhost(makers.get(child))));
      mark(names.get(child), List.of("sealed", "kit"), facts);
    }
  }

  private void mark(String part, List<String> relations, List<Fact> facts) {
    relations.stream()
        .filter(_ -> dice.chance(markedShare))
        .forEach(it -> facts.add(fact(it, part)));
  }

  private void addPaperwork(int part, String subject, List<Fact> facts) {
    if (dice.chance(referredShare)) {
      String second = certifierOf(certifierOf(makers.get(part)));
      facts.add(fact("referred", subject, numbered("case", part), orGhost(second)));
    } else if (dice.chance(0.8)) {
      facts.add(fact("approval", subject, numbered("note", part)));
    }
    if (dice.chance(0.1)) {
      facts.add(fact("withdrawn", numbered("note", part)));
    }
  }

  private String orGhost(String peer) {
    return flaws.strangers() && dice.chance(0.03) ? GHOST : peer;
  }

  @Override
  public String query() {
    List<String> known = names.stream().filter(name -> !SECRET.matcher(name).matches()).toList();
    String root = dice.chance(0.75) ? known.getFirst() : dice.pick(known);
    var seeds = new StringBuilder();
    dice.shuffled(known).stream()
        .limit(dice.magnitude(2, 30))
        .forEach(part -> seeds.append("seed(%s, %s). ".formatted(part, makerOf(part))));
    return dice.pick(QUERIES)
        .replace("$seeds", seeds)
        .replace("$walk", "source@$maker($part, X, M)")
        .replace("$maker", makerOf(root))
        .replace("$part", root);
  }

  private static String numbered(String prefix, int number) {
    return prefix + Integer.toString(1000 + number).substring(1);
  }

  private static Fact fact(String relation, String... row) {
    return new Fact(relation, Arrays.stream(row).<Value>map(Value::of).toList());
  }
}
