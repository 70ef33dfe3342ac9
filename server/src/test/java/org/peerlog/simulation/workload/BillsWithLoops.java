package org.peerlog.simulation.workload;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.peerlog.datalog.value.Value;

/**
 * Bills that a test builds up: shallow ordinary ones, and long loops. Every third member has rules
 * of its own, by which a line names a part's old number. All have a mode.
 */
public final class BillsWithLoops implements Workload {
  private static final int PEERS = 40;
  private static final int TIERS = 4;

  private final Dice dice;
  private final Map<Part, Set<Part>> components = new LinkedHashMap<>();
  private final Set<Part> products = new LinkedHashSet<>();

  /** One part, whose number no other member uses. */
  public record Part(String name, int maker) {}

  public BillsWithLoops(Dice dice) {
    this.dice = dice;
  }

  public Part newPart(int maker) {
    var part = new Part("part-" + components.size(), maker);
    components.put(part, new LinkedHashSet<>());
    return part;
  }

  public void addProduct(Part part) {
    products.add(part);
  }

  public void addLine(Part assembly, Part component) {
    componentsOf(assembly).add(component);
  }

  public void removeLine(Part assembly, Part component) {
    componentsOf(assembly).remove(component);
  }

  public void addOrdinaryParts(int count) {
    List<Part> below = List.of();
    for (int tier = 0; tier < TIERS; tier++) {
      List<Part> parts = new ArrayList<>();
      for (int i = 0; i < count / TIERS; i++) {
        parts.add(newPart(dice.below(PEERS)));
        for (int lines = tier == 0 ? 0 : dice.pick(1, 1, 2, 5); lines > 0; lines--) {
          addLine(parts.getLast(), dice.pick(below));
        }
      }
      below = parts;
    }
  }

  /** Through 20 or more members, of which the first is always one. */
  public List<Part> addLoop(double shareOfPartsThatFork) {
    var makers = new ArrayList<>(dice.shuffled(IntStream.range(1, PEERS).boxed().toList()));
    makers.addFirst(0);
    List<Part> loop = makers.stream().limit(dice.between(20, PEERS)).map(this::newPart).toList();
    for (int i = 0; i < loop.size(); i++) {
      addLine(loop.get(i), loop.get((i + 1) % loop.size()));
      for (int left = dice.chance(shareOfPartsThatFork) ? dice.pick(1, 2) : 0; left > 0; left--) {
        Part branch = newPart(dice.below(PEERS));
        addLine(loop.get(i), branch);
        addLine(branch, newPart(dice.below(PEERS)));
      }
    }
    return loop;
  }

  public List<Part> partsOnLoops() {
    return components.keySet().stream().filter(part -> below(part).contains(part)).toList();
  }

  public List<Part> loopOf(Part part) {
    return below(part).stream().filter(each -> below(each).contains(part)).toList();
  }

  private Set<Part> below(Part part) {
    Set<Part> reached = new LinkedHashSet<>();
    var open = new ArrayDeque<>(componentsOf(part));
    while (open.poll() instanceof Part next) {
      if (reached.add(next)) {
        open.addAll(componentsOf(next));
      }
    }
    return reached;
  }

  private Set<Part> componentsOf(Part part) {
    return requireNonNull(components.get(part));
  }

  @Override
  public Flaws flaws() {
    return new Flaws(false, false, false);
  }

  @Override
  public List<String> peers() {
    return IntStream.range(0, PEERS).mapToObj(i -> "m" + i).toList();
  }

  @Override
  public List<String> relations() {
    return List.of("source");
  }

  @Override
  public String rules(String peer) {
    String own =
        """
        .mode latest(+, ?).
        latest(P, P) :- not renumbered(P, _).
        latest(P, New) :- renumbered(P, Next), latest(Next, New).
        line(A, New, S) :- bom(A, P, S), latest(P, New).
        """;
    return """
    .decl bom(assembly: text, part: text, supplier: text).
    .index bom(part).
    .decl product(id: text).
    .decl renumbered(old: text, new: text).
    .mode source(+, ?, ?).
    source(A, P, S) :- line(A, P, S).
    source(A, P, M) :- line(A, C, S), source@S(C, P, M).
    """
        + (hasOwnRules(peer) ? own : "line(A, P, S) :- bom(A, P, S).\n");
  }

  @Override
  public List<Fact> facts(String peer) {
    int maker = peers().indexOf(peer);
    boolean renumbers = hasOwnRules(peer);
    List<Fact> facts = new ArrayList<>();
    components.forEach(
        (assembly, lines) -> {
          for (Part line : assembly.maker == maker ? lines : Set.<Part>of()) {
            String named = renumbers ? "old-" + line.name : line.name;
            facts.add(fact("bom", assembly.name, named, "m" + line.maker));
            if (renumbers) {
              facts.add(fact("renumbered", named, line.name));
            }
          }
        });
    products.stream()
        .filter(part -> part.maker == maker)
        .forEach(part -> facts.add(fact("product", part.name)));
    return facts;
  }

  @Override
  public String query() {
    return "?- source(\"part-0\", Part, Maker).";
  }

  private boolean hasOwnRules(String peer) {
    return peers().indexOf(peer) % 3 == 1;
  }

  private static Fact fact(String relation, String... cells) {
    return new Fact(relation, List.of(cells).stream().<Value>map(Value::of).toList());
  }
}
