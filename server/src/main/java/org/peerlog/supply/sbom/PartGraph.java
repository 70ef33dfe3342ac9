package org.peerlog.supply.sbom;

import static java.util.stream.Collectors.toCollection;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.peerlog.datalog.language.check.StrongComponents;
import org.peerlog.supply.sbom.Document.Component;
import org.peerlog.supply.sbom.Document.Dependency;

/**
 * What goes into what in one document.
 *
 * <p>Invariant: an audit of the product reaches every component, unless the document places it
 * inside another member's part and that member can answer for it.
 */
final class PartGraph {
  private final Document document;
  private final Naming naming;
  private final Item root;
  private final Map<String, Item> itemsByReference = new HashMap<>();

  /** What goes directly into each component, and how many. */
  private final Map<Item, Map<Item, BigDecimal>> contents = new LinkedHashMap<>();

  private final Map<Item, Item> nestedIn = new HashMap<>();

  /** By name, how many components name no maker. */
  private final Map<String, Integer> namelessUses = new HashMap<>();

  private final Set<Item> ofGuessedMaker = new HashSet<>();
  private final Set<Item> kept = new LinkedHashSet<>();
  private final Set<Item> lifted = new LinkedHashSet<>();
  private final Set<Item> leftOut = new LinkedHashSet<>();
  private final Set<Item> countedOnce = new LinkedHashSet<>();
  private final Set<Item> countedForEachUser = new LinkedHashSet<>();

  PartGraph(Document document, Naming naming) {
    this.document = document;
    this.naming = naming;
    this.root = naming.product(document);
    countNameless(document.product().components());
    countNameless(document.components());
    add(document.product(), root, root.maker());
    List<Item> listed = new ArrayList<>();
    for (Component each : document.components()) {
      listed.add(add(each, item(each, naming.owner()), naming.owner()));
    }
    Map<Item, Set<Item>> users = new LinkedHashMap<>();
    for (Dependency each : document.dependencies()) {
      link(referred(each.user()), referred(each.used()));
      users
          .computeIfAbsent(referred(each.used()), _ -> new LinkedHashSet<>())
          .add(referred(each.user()));
    }
    Set<Item> placed = within(List.of(root), _ -> true);
    // Whatever is listed is in the product, even where the graph does not say how.
    listed.stream().filter(item -> !users.containsKey(item)).forEach(item -> link(root, item));
    Set<Item> reached = within(List.of(root), _ -> true);
    List<Item> unreached = listed.stream().filter(item -> !reached.contains(item)).toList();
    var loops = new StrongComponents<>(unreached, item -> contentsOf(item).keySet());
    unreached.stream()
        .filter(
            item ->
                contentsOf(item).keySet().stream().anyMatch(part -> loops.areTogether(item, part)))
        .forEach(onLoop -> link(root, onLoop));
    settleQuantities(users);
    mergeRepeatsInsideThemselves();
    liftOutOfMembersParts(item -> !nestedIn.containsKey(item) && !placed.contains(item));
  }

  private void countNameless(List<Component> components) {
    for (Component each : components) {
      namelessUses.merge(each.name(), each.namesNobody() ? 1 : 0, Integer::sum);
      countNameless(each.components());
    }
  }

  /**
   * Tools list a module's main package inside it, under the same name and version. The two are one
   * part, which holds all that either does. With no version, one that is nested or counted may be a
   * piece of the other, so only a bare link joins them.
   */
  private void mergeRepeatsInsideThemselves() {
    Map<Item, List<Item>> twins = new LinkedHashMap<>();
    contents.forEach(
        (assembly, parts) -> {
          for (Item part : parts.keySet()) {
            if (!part.equals(assembly)
                && part.isSamePart(assembly)
                && (assembly.equals(root)
                    || !(assembly.version() + part.version()).isEmpty()
                    || !(nestedIn.containsKey(part) || part.hasQuantity()))) {
              twins.computeIfAbsent(assembly, _ -> new ArrayList<>()).add(part);
              twins.computeIfAbsent(part, _ -> new ArrayList<>()).add(assembly);
            }
          }
        });
    while (!twins.isEmpty()) {
      Set<Item> group = new LinkedHashSet<>();
      var next = new ArrayDeque<>(List.of(twins.keySet().iterator().next()));
      while (next.poll() instanceof Item item) {
        if (twins.remove(item) instanceof List<Item> others) {
          group.add(item);
          next.addAll(others);
        }
      }
      Map<Item, BigDecimal> all = new LinkedHashMap<>();
      group.forEach(
          item -> contentsOf(item).forEach((part, n) -> all.merge(part, n, BigDecimal::max)));
      all.keySet().removeAll(group);
      group.forEach(item -> contents.put(item, all));
    }
  }

  /**
   * Puts directly into the product what a member's part leads to, and that member may know nothing
   * of: a part of the owner's, or one that is listed for the product and has no place in its graph.
   */
  private void liftOutOfMembersParts(Predicate<Item> isLoose) {
    kept.addAll(within(List.of(root), naming::keepsBillOf));
    Set<Item> all = within(List.of(root), _ -> true);
    for (Item item : all) {
      boolean isOurs = item.maker().equals(naming.owner()) && item.namesItsMaker();
      if (!kept.contains(item) && (isOurs || isLoose.test(item))) {
        link(root, item);
        lifted.add(item);
        kept.addAll(
            within(List.of(item), each -> naming.keepsBillOf(each) && !kept.contains(each)));
      }
    }
    all.stream().filter(item -> !kept.contains(item)).forEach(leftOut::add);
  }

  /**
   * A component has one quantity, and to depend on it is not to hold a further one. So where the
   * document shows which assembly holds it, the other links stay for audits and count for nothing.
   */
  private void settleQuantities(Map<Item, Set<Item>> users) {
    Set<Item> multiplied =
        within(
            contents.keySet().stream()
                .filter(
                    item -> !item.equals(root) && item.quantity().compareTo(BigDecimal.ONE) != 0)
                .toList(),
            _ -> true);
    users.forEach(
        (item, all) -> {
          Item holder = nestedIn.getOrDefault(item, all.contains(root) ? root : null);
          for (Item user : all) {
            if (holder != null && user.hasNumberAndMakerOf(holder)) {
              continue;
            }
            if (holder != null && (item.hasQuantity() || user.equals(root))) {
              contentsOf(user).put(item, BigDecimal.ZERO);
              countedOnce.add(item);
            } else if (holder != null || all.size() > 1 || multiplied.contains(user)) {
              countedForEachUser.add(item);
            }
          }
        });
  }

  /** The items and all that goes into them at any depth, looking only into those to open. */
  private Set<Item> within(Collection<Item> items, Predicate<Item> opens) {
    Set<Item> found = new LinkedHashSet<>(items);
    var next = new ArrayDeque<>(found);
    while (next.poll() instanceof Item item) {
      if (opens.test(item)) {
        contentsOf(item).keySet().stream().filter(found::add).forEach(next::add);
      }
    }
    return found;
  }

  /** Tools often list the product again, with its authors and no company. */
  private Item item(Component component, String usualMaker) {
    Component product = document.product();
    return component.company() == null
            && component.name().equals(product.name())
            && Objects.equals(component.publisher(), product.publisher())
        ? naming.item(component.withoutPublisher(), usualMaker)
        : naming.item(component, usualMaker);
  }

  /**
   * @param usualMaker of what is listed beside the component and names nobody
   */
  @CanIgnoreReturnValue
  private Item add(Component component, Item item, String usualMaker) {
    String reference = component.reference();
    Item earlier = reference == null ? null : itemsByReference.putIfAbsent(reference, item);
    // Any repeat other than the product might be one part or two.
    if (earlier != null && !(earlier.equals(root) && item.isSamePart(root))) {
      throw new BadDocumentException(
          "%s: two components have the bom-ref '%s'; give each its own"
              .formatted(document.name(), reference));
    }
    boolean hasOnlyAnAuthor =
        component.company() == null
            && naming.keepsBillOf(item)
            && !item.maker().equals(naming.owner());
    String company = hasOnlyAnAuthor ? usualMaker : item.maker();
    for (Component each : component.components()) {
      // A library that is installed below several others was not written by each one's author.
      boolean isShared = namelessUses.getOrDefault(each.name(), 0) > 1;
      Item inner = add(each, item(each, isShared ? company : item.maker()), company);
      if (each.namesNobody() && !inner.maker().equals(item.maker())) {
        ofGuessedMaker.add(inner);
      }
      link(item, inner);
      nestedIn.put(inner, item);
    }
    return item;
  }

  private Item referred(String reference) {
    Item item = itemsByReference.get(reference);
    if (item == null) {
      throw new BadDocumentException(
          "%s: a dependency refers to '%s', which is no component's bom-ref"
              .formatted(document.name(), reference));
    }
    return item;
  }

  private void link(Item assembly, Item part) {
    contents.computeIfAbsent(assembly, _ -> new LinkedHashMap<>()).put(part, part.quantity());
  }

  Item root() {
    return root;
  }

  /** The parts that go directly into an assembly, and how many of each. */
  Map<Item, BigDecimal> contentsOf(Item assembly) {
    return contents.getOrDefault(assembly, Map.of());
  }

  /** Those of the references that are a component's. */
  Set<Item> items(Set<String> references) {
    return references.stream()
        .map(itemsByReference::get)
        .filter(Objects::nonNull)
        .collect(toCollection(HashSet::new));
  }

  boolean hasAll(Set<String> references) {
    return itemsByReference.keySet().containsAll(references);
  }

  /** The product, and all that the owner's bills lead to. */
  Set<Item> kept() {
    return kept;
  }

  /** What is inside other members' parts. */
  Set<Item> leftOut() {
    return leftOut;
  }

  /** What the owner's bills would not have led to, and goes directly into the product. */
  Set<Item> lifted() {
    return lifted;
  }

  /** Whether the document gives reason to doubt the maker that the part is taken to have. */
  boolean isMakerInDoubt(Item item) {
    return item.hasUnknownMaker() || ofGuessedMaker.contains(item);
  }

  /** Those that would be the owner's, if they were not inside another member's part. */
  List<Item> ofUnknownMaker() {
    return leftOut.stream().filter(item -> item.maker().equals(naming.owner())).toList();
  }

  /** Those with a link that counts for nothing. */
  List<Item> countedOnce() {
    return countedOnce.stream().filter(kept::contains).toList();
  }

  /** Those whose total is more than their quantity, since others depend on them. */
  List<Item> countedForEachUser() {
    return countedForEachUser.stream().filter(kept::contains).toList();
  }
}
