package org.peerlog.simulation.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.workload.Workload.Fact;

/**
 * The benchmark's audits, with a fiftieth of the rows, so that tens of thousands can be simulated
 * in seconds. Sizes are heavy-tailed, two audits in five meet a loop through 30 to 60 peers, and
 * both suppliers and origins are chosen by Zipf laws. Peer 0 is the most popular supplier.
 */
public final class AuditMix {
  /** One row here stands for this many in the benchmark. */
  public static final int SCALE = 50;

  /** Every peer has the same rules. */
  public static final String RULES =
      """
      .decl part(id: int). .decl bom(assembly: int, part: int, supplier: text).
      .export source, status.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      status(P, certified) :- part(P).
      """;

  private static final int SUBJECTS = 1000;
  private static final int LEVELS = 8;
  private static final double SUPPLIER_SKEW = 1;
  private static final double ORIGIN_SKEW = 0.85;

  /** A question, and how many rows its answer has. */
  public record Subject(String query, int rows) {}

  private record Part(int id, int maker, int level) {}

  private final Dice dice;
  private final double[] supplierShares;
  private final double[] originShares;
  private final List<Integer> origins;
  private final List<List<Fact>> facts = new ArrayList<>();
  private final List<Subject> subjects = new ArrayList<>();
  private int parts;

  public AuditMix(Dice dice, int peers) {
    this.dice = dice;
    supplierShares = cumulativeZipf(peers, SUPPLIER_SKEW);
    originShares = cumulativeZipf(peers, ORIGIN_SKEW);
    origins = dice.shuffled(IntStream.range(0, peers).boxed().toList());
    IntStream.range(0, peers).forEach(_ -> facts.add(new ArrayList<>()));
    for (int rank = 0; rank < SUBJECTS; rank++) {
      subjects.add(build(rowsAt((rank + 0.5) / SUBJECTS), dice.chance(0.4)));
    }
  }

  public static String name(int peer) {
    return "m" + peer;
  }

  public List<Fact> facts(int peer) {
    return facts.get(peer);
  }

  public List<Subject> subjects() {
    return subjects;
  }

  public Subject anySubject() {
    return dice.pick(subjects);
  }

  /** It stands for an audit of about 400,000 rows. */
  public Subject largestSubject() {
    return subjects.getLast();
  }

  public List<Integer> busiestOrigins(int count) {
    return origins.subList(0, count);
  }

  public int anyOrigin() {
    return origins.get(draw(originShares));
  }

  /** Log-logistic, through the benchmark's median of 1,000 rows and its p99 of 50,000. */
  private static int rowsAt(double quantile) {
    double rows = 1000 * StrictMath.pow(quantile / (1 - quantile), 0.85);
    return (int) Math.clamp(rows / SCALE, 2, 400_000 / SCALE);
  }

  private Subject build(int treeRows, boolean hasLoop) {
    Part top = make(dice.below(facts.size()), 0);
    List<Part> assemblies = new ArrayList<>(List.of(top));
    for (int row = 0; row < treeRows; row++) {
      Part assembly = dice.pick(assemblies);
      int maker = dice.chance(0.5) ? assembly.maker : draw(supplierShares);
      Part part = link(assembly, make(maker, assembly.level + 1));
      if (part.level < LEVELS) {
        assemblies.add(part);
      }
    }
    int loopRows = hasLoop ? dice.between(30, 60) : 0;
    if (hasLoop) {
      Part first = link(top, make(draw(supplierShares), 1));
      Part last = first;
      for (int row = 1; row < loopRows; row++) {
        last = link(last, make(dice.below(facts.size()), 1));
      }
      link(last, first);
    }
    return new Subject(
        "?- source@%s(%d, Part, Maker), status@Maker(Part, Status)."
            .formatted(name(top.maker), top.id),
        treeRows + loopRows);
  }

  private Part make(int maker, int level) {
    var part = new Part(parts++, maker, level);
    facts.get(maker).add(new Fact("part", List.of(Value.of(part.id))));
    return part;
  }

  private Part link(Part assembly, Part part) {
    List<Value> row = List.of(Value.of(assembly.id), Value.of(part.id), Value.of(name(part.maker)));
    facts.get(assembly.maker).add(new Fact("bom", row));
    return part;
  }

  private int draw(double[] cumulative) {
    double point = dice.unit() * cumulative[cumulative.length - 1];
    int found = Arrays.binarySearch(cumulative, point);
    return found < 0 ? -found - 1 : found;
  }

  private static double[] cumulativeZipf(int count, double skew) {
    double[] shares = new double[count];
    Arrays.setAll(shares, i -> (i == 0 ? 0 : shares[i - 1]) + StrictMath.pow(i + 1, -skew));
    return shares;
  }
}
