package org.peerlog.supply.sbom;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What goes into what in an SPDX document, by its elements' ids.
 *
 * <p>Only packages are parts, but no link is lost for starting or ending at a file or a snippet. A
 * file stands for the packages that contain it, and for the product if nothing leads to it.
 */
final class SpdxLinks {
  /** Stands for all that the document does not describe. */
  static final String UNKNOWN = "NOASSERTION";

  private final Set<String> packages;
  private final Map<String, List<String>> contents = new LinkedHashMap<>();

  /** By tool or test, what it builds or tests. */
  private final Map<String, List<String>> tools = new HashMap<>();

  /** By file, the elements that contain it. */
  private final Map<String, List<String>> holders = new HashMap<>();

  /** By element, the files that it links or depends on. */
  private final Map<String, List<String>> usedFiles = new LinkedHashMap<>();

  /** The elements from which a package, or something unknown, can be reached. */
  private Set<String> relevant = Set.of();

  SpdxLinks(Set<String> packages) {
    this.packages = packages;
  }

  void contains(String holder, String element) {
    add(contents, holder, element);
    if (isFile(element)) {
      add(holders, element, holder);
    }
  }

  void uses(String user, String element) {
    add(contents, user, element);
    if (isFile(element)) {
      add(usedFiles, user, element);
    }
  }

  void addTool(String tool, String subject) {
    add(tools, tool, subject);
  }

  /**
   * Call it after the last link.
   *
   * @return what only builds or tests the product, with all that only those lead to
   */
  Set<String> finish(String product) {
    // That a test uses one file of a package does not make the package a tool.
    Set<String> notShipped = reach(tools.keySet(), contents, _ -> true);
    usedFiles.forEach(
        (user, files) ->
            reach(files, holders, _ -> true).stream()
                .filter(packages::contains)
                .filter(holder -> !holder.equals(user) && !holder.equals(product))
                .forEach(holder -> add(contents, user, holder)));
    tools.forEach(
        (tool, subjects) -> {
          Set<String> served = reach(subjects, holders, _ -> true);
          served.removeIf(
              each -> !notShipped.contains(each) || tools.containsKey(each) || isFile(each));
          if (!served.isEmpty()) {
            served.retainAll(reach(List.of(tool), contents, _ -> true));
            notShipped.removeAll(served);
          }
        });
    Set<String> others = new LinkedHashSet<>(contents.keySet());
    others.removeAll(notShipped);
    others.add(product);
    others.addAll(servingOnlyEachOther(notShipped, others));
    notShipped.removeAll(reach(others, contents, _ -> true));
    others.removeAll(reach(packages, contents, _ -> true));
    others.forEach(looseFile -> add(contents, product, looseFile));

    Map<String, List<String>> users = new HashMap<>();
    contents.forEach((user, all) -> all.forEach(element -> add(users, element, user)));
    relevant = reach(users.keySet().stream().filter(id -> !isFile(id)).toList(), users, _ -> true);
    return notShipped;
  }

  /** Those of the suspected tools that no links tie to anything that is shipped. */
  private Set<String> servingOnlyEachOther(Set<String> suspects, Set<String> shipped) {
    Map<String, List<String>> needs = new HashMap<>();
    contents.forEach((user, all) -> all.forEach(element -> add(needs, user, element)));
    tools.forEach((tool, subjects) -> subjects.forEach(subject -> add(needs, subject, tool)));
    Set<String> first = new LinkedHashSet<>(needs.keySet());
    first.removeAll(suspects);
    first.addAll(shipped);
    Set<String> rest = new LinkedHashSet<>(suspects);
    rest.removeAll(reach(first, needs, _ -> true));
    return rest;
  }

  /** The packages that go into one, directly or through files alone, and perhaps UNKNOWN. */
  Set<String> partsOf(String assembly) {
    List<String> direct = contents.getOrDefault(assembly, List.of());
    Set<String> parts = reach(direct, contents, id -> isFile(id) && relevant.contains(id));
    parts.removeIf(this::isFile);
    if (!direct.contains(assembly)) {
      parts.remove(assembly); // Its files link each other.
    }
    return parts;
  }

  private boolean isFile(String element) {
    return !packages.contains(element) && !element.equals(UNKNOWN);
  }

  private static void add(Map<String, List<String>> links, String from, String to) {
    links.computeIfAbsent(from, _ -> new ArrayList<>()).add(to);
  }

  private static Set<String> reach(
      Collection<String> first, Map<String, List<String>> links, Predicate<String> opens) {
    Set<String> found = new LinkedHashSet<>(first);
    var next = new ArrayDeque<>(found);
    while (next.poll() instanceof String element) {
      if (opens.test(element)) {
        links.getOrDefault(element, List.of()).stream().filter(found::add).forEach(next::add);
      }
    }
    return found;
  }
}
