package org.peerlog.supply.bills;

import static java.util.stream.Collectors.toCollection;
import static org.peerlog.supply.bills.Provenance.DESCRIBED;
import static org.peerlog.supply.bills.Provenance.FILES;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.supply.bills.Provenance.Entry;

/**
 * The stored lines that an import removes, and the sources of those that it leaves.
 *
 * <p>Invariant: a line that another source gave goes only by force. Otherwise a shallow or old
 * document could erase the very line that makes an audit fail. A product's own document is trusted
 * further: the first replaces that product's bill, and a later one may drop any line that it gave.
 */
final class LineChanges {
  private final NewBills given;
  private final StoredFacts stored;
  private final Provenance provenance;

  /** The assemblies whose new bills lack a stored line. */
  private final List<String> shortened;

  /** The assemblies whose lines the earlier documents gave, and these do not. */
  private final Set<String> noLongerGiven;

  /** The assemblies whose bills go whole, since nothing has them any more. */
  private final Set<String> dropped = new ChargedNames();

  LineChanges(NewBills given, StoredFacts stored, Provenance provenance) {
    this.given = given;
    this.stored = stored;
    this.provenance = provenance;
    this.shortened =
        given.bills().keySet().stream()
            .filter(id -> given.replacedLinesOf(id).findAny().isPresent())
            .toList();
    this.noLongerGiven =
        given.products().stream()
            .flatMap(provenance::entriesOfDocument)
            .filter(entry -> entry.isOfALine() && !given.gives(entry.number()))
            .map(Entry::number)
            .collect(toCollection(ChargedNames::new));
    findDroppedBills();
  }

  /**
   * A non-member's bill that stayed would be taken over by the next part with its number, and one
   * of the peer's own would pass for a product.
   */
  private void findDroppedBills() {
    Set<String> seen = new ChargedNames();
    var next = new ArrayDeque<String>();
    Stream.concat(noLongerGiven.stream(), partsHere(replaced()))
        .filter(seen::add)
        .forEach(next::add);
    while (next.poll() instanceof String id) {
      if (isOnlyAComponent(id)) {
        dropped.add(id);
        partsHere(stored.billOf(id)).filter(seen::add).forEach(next::add);
      }
    }
    // Bills may buy each other, so what stays is found from the lines that stay.
    Stream<Line> uses = dropped.stream().flatMap(stored::usesOf).filter(this::stays);
    partsHere(Stream.concat(uses, given.lines()))
        .filter(id -> dropped.contains(id) && seen.remove(id))
        .forEach(next::add);
    while (next.poll() instanceof String id) {
      dropped.remove(id);
      partsHere(stored.billOf(id))
          .filter(part -> dropped.contains(part) && seen.remove(part))
          .forEach(next::add);
    }
  }

  private Stream<String> partsHere(Stream<Line> lines) {
    return lines.filter(given::leadsToBillHere).map(Line::part);
  }

  private boolean isOnlyAComponent(String id) {
    return !given.own().contains(id)
        && !given.gives(id)
        && stored.hasBill(id)
        && !stored.lists("product", id)
        && !hasItsOwnDocument(id)
        && stored.billOf(id).map(provenance::sourcesOf).noneMatch(all -> all.contains(FILES));
  }

  private boolean hasItsOwnDocument(String id) {
    return provenance.importedLinesOf(id).anyMatch(Entry::isOwnDocument)
        || provenance.whoSays(id, DESCRIBED).findAny().isPresent();
  }

  /** Of a stored line. */
  boolean stays(Line line) {
    return given.bills().get(line.assembly()) instanceof Set<Line> bill
        ? bill.contains(line)
        : !dropped.contains(line.assembly());
  }

  boolean hasBillAfter(String id) {
    return !dropped.contains(id) && given.billAfter(id).findAny().isPresent();
  }

  /** The stored lines that the new bills lack. */
  Stream<Line> replaced() {
    return shortened.stream().flatMap(given::replacedLinesOf);
  }

  Stream<Line> removed() {
    return Stream.concat(replaced(), dropped.stream().flatMap(stored::billOf));
  }

  List<String> shortened() {
    return shortened;
  }

  Set<String> dropped() {
    return dropped;
  }

  /** The replaced lines that only force may remove. */
  Stream<Line> overruled() {
    return shortened.stream().flatMap(this::overruledIn);
  }

  private Stream<Line> overruledIn(String id) {
    if (!given.products().contains(id)) {
      return given.replacedLinesOf(id).filter(line -> !given.isOnlyOurs(line));
    }
    return hasItsOwnDocument(id)
        ? given
            .replacedLinesOf(id)
            .filter(line -> !given.isOnlyOurs(line) && !provenance.sourcesOf(line).contains(id))
        : Stream.empty();
  }

  /**
   * The sources that a stored line keeps, beside those that give it anew. A bill that its documents
   * now only name stays theirs, unless it has another source.
   */
  List<String> keptSources(Line line) {
    List<String> sources = stays(line) ? provenance.sourcesOf(line) : List.of();
    boolean isGiven = given.gives(line.assembly());
    if (!isGiven && given.products().containsAll(sources)) {
      return sources;
    }
    return sources.stream()
        .filter(
            source ->
                !given.products().contains(source) || (!isGiven && source.equals(line.assembly())))
        .toList();
  }

  void recordSources() {
    if (provenance.isRecorded()) {
      given.bills().keySet().forEach(this::recordSourcesOf);
      Stream.concat(noLongerGiven.stream(), given.namesakes().stream())
          .filter(id -> !given.gives(id) && !dropped.contains(id))
          .forEach(this::recordSourcesOf);
      dropped.forEach(this::recordSourcesOf);
    }
  }

  private void recordSourcesOf(String id) {
    provenance
        .entriesOfBill(id)
        .forEach(entry -> provenance.set(entry.line(), entry.source(), false));
    boolean hadBill = stored.hasBill(id);
    // Force settles a bill on which the sources disagreed, and takes no other from the files.
    boolean takesOver = hadBill && overruledIn(id).findAny().isPresent();
    if (takesOver && !given.products().contains(id) && hasItsOwnDocument(id)) {
      provenance.set(id, DESCRIBED, id, true);
    }
    given
        .billAfter(id)
        .forEach(
            line -> {
              Set<String> sources = given.giversOf(line).collect(toCollection(HashSet::new));
              if (hadBill && stored.has(line)) {
                sources.addAll(keptSources(line));
              }
              if (takesOver || sources.size() == 1) {
                sources.remove(FILES);
              }
              sources.forEach(source -> provenance.set(line, source, true));
            });
  }
}
