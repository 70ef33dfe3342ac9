package org.peerlog.simulation.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;

/**
 * Random programs whose recursion follows long chains of tail calls, over loops that branch and
 * lead into each other. Negations, aggregates and joins lie above the chains, at the origin and at
 * other peers.
 *
 * <p>Every call follows a {@code link} fact from one key to the next. So a plain search can say
 * which peers a query may need, and who may see which key, without evaluating any rule.
 */
public final class LongChains implements Workload {
  /** Finds the keys in a query, or in the bytes of a frame. */
  public static final Pattern KEY = Pattern.compile("key\\d{3}");

  private static final int LARGEST_NUMBER = 3;

  private static final String COMMON =
      """
      .decl part(key: text). .decl closed(key: text). .decl item(key: text, number: int).
      .decl link(key: text, next: text, maker: text). .decl until(key: text, day: date).
      .decl shift(from: int, to: int).
      open(K, N, S) :- link(K, N, S), not closed(K).
      status(K, good) :- part(K), not closed(K).
      status(K, bad) :- closed(K).
      total(K, C) :- part(K), C = count { 1$columns : c0(K$columns) }.
      empty(K) :- part(K), not c0(K$blanks).
      beyond(K$columns) :- link(K, N, S), c0@S(N$columns), not closed(K), item(K, _).
      """;

  /** What a column after the key holds. */
  private enum Column {
    NUMBER,
    KEY,
    PEER
  }

  private final Dice dice;
  private final List<String> peers;
  private final Flaws flaws;
  private final List<Column> columns;
  private final int chains;
  private final double oddShare;
  private final double strictShare;
  private final List<String> makers = new ArrayList<>();
  private final List<List<Integer>> links = new ArrayList<>();

  /** For each chain relation, the step that most peers share. */
  private final List<String> usualSteps;

  public LongChains(Dice dice, Flaws flaws) {
    this.dice = dice;
    this.flaws = flaws;
    peers = IntStream.range(0, (int) dice.magnitude(4, 40)).mapToObj(i -> "m" + i).toList();
    columns =
        dice.chance(0.3)
            ? List.of(Column.KEY, Column.PEER)
            : IntStream.range(0, dice.pick(0, 1, 1, 2, 2, 3))
                .mapToObj(_ -> dice.chance(0.75) ? Column.NUMBER : Column.PEER)
                .toList();
    chains = dice.pick(1, 1, 2, 3);
    oddShare = dice.pick(0, 5, 20, 100) / 100.0;
    strictShare = dice.pick(0, 0, 10, 100) / 100.0;
    for (int left = dice.between(1, 3); left > 0; left--) {
      addLoop((int) dice.magnitude(5, 40));
    }
    for (int left = dice.pick(0, 1, 3, 8); left > 0; left--) {
      dice.pick(links).add(dice.below(links.size()));
    }
    usualSteps = IntStream.range(0, chains).mapToObj(this::tailCall).toList();
  }

  private void addLoop(int length) {
    int first = links.size();
    for (int i = 0; i < length; i++) {
      makers.add(i > 0 && dice.chance(0.1) ? makers.getLast() : dice.pick(peers));
      links.add(new ArrayList<>(List.of(first + (i + 1) % length)));
    }
    if (dice.chance(0.2)) {
      links.getLast().clear();
    }
  }

  /** Whether no answer holds a key, so that a key travels only as the binding of a call. */
  public boolean hidesKeys() {
    return !columns.contains(Column.KEY);
  }

  /** The first chain, from every key that has a link. */
  public ProbeStarts probeStarts() {
    var pattern = new byte[1 + columns.size()];
    for (int i = 0; i < pattern.length; i++) {
      pattern[i] = i == 0 ? Adornment.BOUND : (byte) (i - 1);
    }
    return new ProbeStarts(new Goal("c0", new Adornment(pattern), Evidence.NONE), "link");
  }

  public String maker(String key) {
    return makers.get(Integer.parseInt(key.substring("key".length())));
  }

  /**
   * All the peers that a query may call, and perhaps more, since it leaves the rules' conditions
   * aside.
   *
   * @param facts of each peer, in any version that the query may read
   */
  public Set<String> mayCall(String query, Function<String, Collection<Fact>> facts) {
    Set<String> reached = new HashSet<>();
    Set<String> called = new HashSet<>();
    Map<String, Collection<Fact>> known = new HashMap<>();
    var open = new ArrayDeque<String>();
    KEY.matcher(query).results().forEach(key -> open.add(key.group()));
    while (open.poll() instanceof String key) {
      if (reached.add(key)) {
        called.add(maker(key));
        for (Fact fact : known.computeIfAbsent(maker(key), facts)) {
          if (fact.relation().equals("link") && fact.row().getFirst().equals(Value.of(key))) {
            open.add(fact.row().get(1).toString());
          }
        }
      }
    }
    return called;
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
    var names = new ArrayList<>(List.of("closed", "shift", "status", "total", "empty", "beyond"));
    IntStream.range(0, chains).forEach(chain -> names.add("c" + chain));
    return names;
  }

  @Override
  public String rules(String peer) {
    var text = new StringBuilder(fill(COMMON));
    for (int chain = 0; chain < chains; chain++) {
      text.append(baseRule(chain)).append('\n');
      text.append(dice.chance(oddShare) ? anyStep(chain) : usualSteps.get(chain)).append('\n');
    }
    return dice.chance(strictShare) ? withMode(text.toString()) : text.toString();
  }

  private String baseRule(int chain) {
    if (!hidesKeys()) {
      return "c%d(K, N, S) :- link(K, N, S).".formatted(chain);
    }
    var head = new StringBuilder("c" + chain + "(K");
    var body = new StringBuilder(columns.isEmpty() ? "closed(K)" : "part(K)");
    for (int i = 0; i < columns.size(); i++) {
      head.append(columns.get(i) == Column.PEER ? ", self" : ", X" + i);
      body.append(columns.get(i) == Column.PEER ? "" : ", item(K, X%d)".formatted(i));
    }
    return head + ") :- " + body + ".";
  }

  /** Now and then a step that is no tail call, or that waits for another peer, or that may fail. */
  private String anyStep(int chain) {
    String step = tailCall(chain);
    String extra =
        switch (dice.below(16)) {
          case 0 -> ", not closed@S(N)";
          case 1 -> columns.contains(Column.NUMBER) ? ", X%d >= 0".formatted(firstNumber()) : "";
          case 2, 3 -> flaws.hazards() ? ", item(K, Z), 9 / (Z - 2) < 99" : "";
          default -> "";
        };
    return step.substring(0, step.length() - 1) + extra + ".";
  }

  private String tailCall(int chain) {
    String guard =
        dice.pick(
            "link(K, N, S)",
            "link(K, N, S)",
            "link(K, N, S)",
            "open(K, N, S)",
            "link(K, N, S), part(K)",
            "link(K, N, S), until(K, D), D >= today");
    List<String> passed = variables();
    int number = firstNumber();
    if (number != columns.lastIndexOf(Column.NUMBER) && dice.chance(0.3)) {
      Collections.swap(passed, number, columns.lastIndexOf(Column.NUMBER));
    } else if (number >= 0 && dice.chance(0.15)) {
      // A tail call only if that column is given. Its binding then changes along the chain.
      guard += ", shift(X%d, Y)".formatted(number);
      passed.set(number, "Y");
    }
    String callee = "c" + (dice.chance(0.6) ? chain : dice.below(chains));
    String head = "c%d(K%s) :- %s, ".formatted(chain, listed(variables()), guard);
    if (dice.chance(0.8)) {
      return head + "%s@S(N%s).".formatted(callee, listed(passed));
    }
    // By way of a private relation.
    return "via%d(K, N, S%s) :- link(K, N, S), %s@S(N%2$s).\n"
            .formatted(chain, listed(variables()), callee)
        + head
        + "via%d(K, N, S%s).".formatted(chain, listed(passed));
  }

  /** Mostly one that every call fits. The rules stay open if their own calls would not fit it. */
  private String withMode(String rules) {
    String rest = dice.chance(0.1) ? ", +" : ", ?";
    String text =
        rules + ".mode c%d(+%s).".formatted(dice.below(chains), rest.repeat(columns.size()));
    try {
      Program.parse(text);
      return text;
    } catch (InvalidException _) {
      return rules;
    }
  }

  /** Now and then a link leads somewhere new, so writes move loops as well as break them. */
  @Override
  public List<Fact> facts(String peer) {
    List<Fact> facts = new ArrayList<>();
    for (int number = 0; number <= LARGEST_NUMBER; number++) {
      facts.add(fact("shift", Value.of(number), Value.of(dice.between(0, LARGEST_NUMBER))));
    }
    for (int index = 0; index < makers.size(); index++) {
      if (!makers.get(index).equals(peer)) {
        continue;
      }
      Value key = Value.of(key(index));
      facts.add(fact("part", key));
      // Most numbers are rare, so that an answer shows how far along a chain its query went.
      int number = dice.chance(0.3) ? dice.between(0, LARGEST_NUMBER) : 10 + index;
      facts.add(fact("item", key, Value.of(number)));
      facts.add(fact("until", key, Dates.of(dice.chance(0.05) ? "2027-01-03" : "2028-01-01")));
      if (dice.chance(0.04)) {
        facts.add(fact("closed", key));
      }
      for (int usual : links.get(index)) {
        int next = dice.chance(0.03) ? dice.below(makers.size()) : usual;
        String maker = flaws.strangers() && dice.chance(0.01) ? GHOST : makers.get(next);
        facts.add(fact("link", key, Value.of(key(next)), Value.of(maker)));
      }
    }
    return facts;
  }

  @Override
  public String query() {
    var forms =
        new ArrayList<>(
            List.of(
                "?- c0@$a($A$columns).",
                "?- c0@$a($A$given).",
                "?- not c0@$a($A$constants).",
                "?- c0@$a($A$columns), not c0@$b($B$columns).",
                "?- C = count { 1$columns : c0@$a($A$columns) }.",
                "?- total@$a($A, C).",
                "?- empty@$a($A).",
                "?- not total@$a($A, 3).",
                "?- beyond@$a($A$columns).",
                "$seeds ?- seed(K, S), c0@S(K$columns).",
                "$seeds ?- seed(K, S), c0@S(K$given).",
                "$seeds ?- seed(K, S), not c0@S(K$constants).",
                "$seeds ?- seed(K, S), C = count { 1$columns : c0@S(K$columns) }."));
    if (!hidesKeys()) {
      forms.addAll(Collections.nCopies(6, "?- c0@$a($A, X0, X1), status@X1(X0, Status)."));
      forms.add("?- c0@$a($A, X0, X1), not closed@X1(X0).");
      forms.add("$seeds ?- seed(_K, _S), c0@_S(_K, X0, X1), status@X1(X0, Status).");
    } else if (columns.contains(Column.PEER) && columns.contains(Column.NUMBER)) {
      String next = "shift@X%d(X%d, Y)".formatted(columns.indexOf(Column.PEER), firstNumber());
      forms.addAll(Collections.nCopies(4, "?- c0@$a($A$columns), " + next + "."));
    }
    return fill(dice.pick(forms));
  }

  private String fill(String template) {
    int first = dice.below(makers.size());
    int second = dice.below(makers.size());
    var seeds = new StringBuilder();
    for (int left = dice.between(2, 5); left > 0; left--) {
      int index = dice.below(makers.size());
      seeds.append("seed(%s, %s). ".formatted(key(index), makers.get(index)));
    }
    List<String> given = variables();
    if (!given.isEmpty()) {
      int column = dice.below(given.size());
      given.set(column, constant(columns.get(column)));
    }
    return template
        .replace("$seeds", seeds)
        .replace("$columns", listed(variables()))
        .replace("$blanks", ", _".repeat(columns.size()))
        .replace("$given", listed(given))
        .replace("$constants", listed(columns.stream().map(this::constant).toList()))
        .replace("$A", key(first))
        .replace("$a", makers.get(first))
        .replace("$B", key(second))
        .replace("$b", makers.get(second));
  }

  private String constant(Column column) {
    return switch (column) {
      case NUMBER -> Integer.toString(dice.between(0, LARGEST_NUMBER));
      case KEY -> key(dice.below(makers.size()));
      case PEER -> dice.pick(peers);
    };
  }

  private int firstNumber() {
    return columns.indexOf(Column.NUMBER);
  }

  private List<String> variables() {
    return new ArrayList<>(IntStream.range(0, columns.size()).mapToObj(i -> "X" + i).toList());
  }

  private static String listed(List<String> terms) {
    return terms.isEmpty() ? "" : ", " + String.join(", ", terms);
  }

  private static String key(int index) {
    return "key" + Integer.toString(1000 + index).substring(1);
  }

  private static Fact fact(String relation, Value... row) {
    return new Fact(relation, List.of(row));
  }
}
