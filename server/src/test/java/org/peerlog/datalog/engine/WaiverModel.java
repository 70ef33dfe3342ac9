package org.peerlog.datalog.engine;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Random products with waivers, and what the manual says of them, worked out with no code of the
 * forms. Member a asks. Its jet contains its wing, which is a product too. Days count from today.
 */
final class WaiverModel {
  static final List<String> PRODUCTS = List.of("cart", "jet", "wing");
  static final int DAYS = 5;
  private static final int NEVER = 99;
  private static final List<String> LEAVES = List.of("nut", "pin", "rod", "tape");
  private static final List<String> CODES =
      List.of("expired", "revoked", "non_member", "not_vouched_for", "no_bill", "unknown_contents");

  /** Member b makes each, but for the tape, which a buys from a non-member with no papers. */
  private record Papers(boolean isRaw, int expires, int revoked) {}

  private record Waiver(String part, String product, List<String> reasons, int until) {}

  private final SplittableRandom random;
  private final Map<String, Papers> papers = new LinkedHashMap<>();
  private final Map<String, List<String>> bills = new LinkedHashMap<>();
  private final List<Waiver> waivers = new ArrayList<>();
  private final boolean waivesByRule;
  private final boolean isMakerDated;

  WaiverModel(SplittableRandom random) {
    this.random = random;
    waivesByRule = random.nextInt(4) == 0;
    isMakerDated = random.nextInt(4) == 0;
    for (String part : LEAVES) {
      papers.put(part, new Papers(random.nextInt(3) > 0, dayOrNever(3, -8), dayOrNever(2, -3)));
    }
    for (String product : PRODUCTS) {
      bills.put(product, Stream.of(pick(LEAVES), pick(LEAVES), pick(LEAVES)).distinct().toList());
    }
    for (int i = random.nextInt(4, 20); i > 0; i--) {
      String part = pick(LEAVES);
      List<String> listed =
          switch (random.nextInt(4)) {
            case 0 -> List.of();
            case 1 -> CODES.stream().filter(_ -> random.nextInt(4) > 0).toList();
            default -> reasons(part, pick(List.of(0, 0, DAYS)));
          };
      String product = pick(List.of("", "cart", "jet", "wing", "other"));
      waivers.add(new Waiver(part, product, listed, dayOrNever(2, -1)));
    }
  }

  List<String> leavesOf(String product) {
    return Stream.of(product, product.equals("jet") ? "wing" : product)
        .flatMap(each -> bills.getOrDefault(each, List.of()).stream())
        .distinct()
        .toList();
  }

  List<String> reasons(String part, int day) {
    Papers own = papers.getOrDefault(part, new Papers(true, NEVER, NEVER));
    boolean isRevoked = own.revoked <= day;
    List<String> found = new ArrayList<>();
    // One that ends on the eve of the revocation looks like one that this has cut short.
    if (own.expires < (isRevoked ? own.revoked - 1 : day) && !part.equals("tape")) {
      found.add("expired");
    }
    if (isRevoked) {
      found.add("revoked");
    }
    if (part.equals("tape")) {
      found.addAll(List.of("non_member", "not_vouched_for", "unknown_contents"));
    } else if (!own.isRaw) {
      found.addAll(List.of("no_bill", "unknown_contents"));
    }
    return found;
  }

  String result(String part, String product, int day) {
    if (reasons(part, day).isEmpty()) {
      return "pass";
    }
    return waivers.stream().anyMatch(each -> accepts(each, part, product, day))
        ? "accepted"
        : "finding";
  }

  /** The last day up to which one waiver accepts the part without a break. */
  int lastDayOfOneWaiver(String part, String product) {
    return waivers.stream()
            .mapToInt(
                each ->
                    (int)
                        IntStream.range(0, NEVER)
                            .takeWhile(day -> accepts(each, part, product, day))
                            .count())
            .max()
            .orElse(0)
        - 1;
  }

  private boolean accepts(Waiver waiver, String part, String product, int day) {
    List<String> found = reasons(part, day);
    return waiver.part.equals(part)
        && waiver.until >= day
        && (waiver.product.isEmpty() || waiver.product.equals(product))
        && (waiver.reasons.isEmpty()
            ? !found.contains("revoked") && !found.contains("no_bill")
            : waiver.reasons.containsAll(found));
  }

  Forms forms() {
    var buyer = new StringBuilder(Forms.RULES + "outside(x). bom(jet, wing, a, 1).");
    var maker = new StringBuilder(Forms.RULES);
    maker.append(isMakerDated ? "status(unused, recalled) :- today > 2028-01-01." : "");
    bills.forEach(
        (product, parts) -> {
          buyer.append(Forms.made(product)).append("product(%s).".formatted(product));
          parts.forEach(
              part -> buyer.append("bom(%s, %s, %s, 1).".formatted(product, part, from(part))));
        });
    papers.forEach(
        (part, own) -> {
          if (own.revoked != NEVER) {
            (part.equals("tape") ? buyer : maker)
                .append("revoked(%s, \"AS9100\", %s).".formatted(part, date(own.revoked)));
          }
          maker.append(own.isRaw ? "raw(%s).".formatted(part) : "");
          maker.append(
              "part(%1$s). certificate(%1$s, \"AS9100\", %2$s, 2020-01-01)."
                  .formatted(part, date(own.expires)));
        });
    for (Waiver each : waivers) {
      buyer.append(
          "waiver(%s, %s, why, who, %s, \"%s\", \"%s\")%s."
              .formatted(
                  each.part,
                  from(each.part),
                  waivesByRule ? "2030-01-01" : date(each.until),
                  each.product,
                  String.join(" ", each.reasons),
                  waivesByRule ? " :- today <= " + date(each.until) : ""));
    }
    return new Forms(buyer.toString(), maker.toString());
  }

  private static String from(String part) {
    return part.equals("tape") ? "x" : "b";
  }

  /** A day, but for once in so many times. */
  private int dayOrNever(int odds, int first) {
    return random.nextInt(odds) == 0 ? NEVER : random.nextInt(first, DAYS + 3);
  }

  private static String date(int day) {
    return LocalDate.of(2027, 1, 4).plusDays(day).toString();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
