package org.peerlog;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.AndFullName.Predicates.fullNameMatching;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;

/** The core is a set of state machines, which is what lets a simulation replay it from a seed. */
class ArchitectureTest {
  private static final List<String> LAYERS = List.of("datalog", "peer", "supply", "server", "cli");
  private static final String[] LIBRARIES = {"org.peerlog.client..", "org.peerlog.keelworks.."};

  private static final JavaClasses PEERLOG =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.peerlog");

  @Test
  void packagesFormNoCycles() {
    slices().matching("org.peerlog.(**)").should().beFreeOfCycles().check(PEERLOG);
  }

  /** The client is a library beside the layers. It has the standard rules' text. */
  @Test
  void eachLayerUsesOnlyThoseBelowIt() {
    Set<String> upwardUses = new TreeSet<>();
    for (JavaClass each : PEERLOG.that(resideOutsideOfPackages(LIBRARIES))) {
      assertThat(layerOf(each)).as("the layer of " + each.getName()).isNotNegative();
      each.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getBaseComponentType())
          .filter(used -> layerOf(used) > layerOf(each))
          .forEach(_ -> upwardUses.add(outermost(each)));
    }
    assertThat(upwardUses).isEmpty();
  }

  @Test
  void theEngineDoesNotUseTheClient() {
    noClasses()
        .that()
        .resideInAPackage("org.peerlog.datalog..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(LIBRARIES)
        .check(PEERLOG);
  }

  private static int layerOf(JavaClass each) {
    String name = each.getName();
    return name.startsWith("org.peerlog.") ? LAYERS.indexOf(name.split("\\.", -1)[2]) : -1;
  }

  /** A nested class counts as the class that it is in. */
  @Test
  void noCycleAmongTheEnginesClassesHasMoreThanThree() {
    Map<String, Set<String>> uses = new HashMap<>();
    for (JavaClass each : PEERLOG.that(resideInAPackage("org.peerlog.datalog.engine.."))) {
      each.getDirectDependenciesFromSelf().stream()
          .map(dependency -> outermost(dependency.getTargetClass().getBaseComponentType()))
          .forEach(uses.computeIfAbsent(outermost(each), _ -> new HashSet<>())::add);
    }
    for (String name : uses.keySet()) {
      assertThat(reachable(name, uses))
          .filteredOn(other -> reachable(other, uses).contains(name))
          .hasSizeLessThanOrEqualTo(3);
    }
  }

  private static Set<String> reachable(String start, Map<String, Set<String>> uses) {
    Set<String> reached = new HashSet<>(Set.of(start));
    var next = new ArrayDeque<>(reached);
    while (next.poll() instanceof String name) {
      uses.getOrDefault(name, Set.of()).stream().filter(reached::add).forEach(next::add);
    }
    return reached;
  }

  private static String outermost(JavaClass nested) {
    return nested.getName().replaceFirst("\\$.*", "");
  }

  @Test
  void theCoreUsesNoSocketsOrFiles() {
    coreShouldNot()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.net..",
                    "javax.net..",
                    "java.nio.channels..",
                    "java.nio.file..",
                    "io.netty..",
                    "io.vertx..",
                    "org.rocksdb..")
                .or(nameMatching("java\\.io\\.(RandomAccess)?File.*")))
        .check(PEERLOG);
  }

  @Test
  void theCoreUsesNoThreads() {
    coreShouldNot()
        .dependOnClassesThat(
            assignableTo(Thread.class)
                .or(assignableTo(ExecutorService.class))
                .or(resideInAnyPackage("java.util.concurrent.locks"))
                .or(nameMatching("java\\.util\\.Timer")))
        .check(PEERLOG);
  }

  @Test
  void theCoreUsesNoSystemClockAndNoUnseededChance() {
    String clocks = "lang\\.System\\.(nanoTime|currentTimeMillis)|time\\.\\w+\\.(now|system\\w*)";
    String chance =
        "lang\\.Math\\.random|util\\.UUID\\.randomUUID|.*(ThreadLocal|Secure)Random\\.[\\w<>]+";
    coreShouldNot()
        .callCodeUnitWhere(target(fullNameMatching("java\\.(" + clocks + "|" + chance + ")\\(.*")))
        .check(PEERLOG);
  }

  /**
   * A mapped page that the disk can't give is an error in whatever code runs later. So one class
   * may map a file, and can do nothing with the mapping but ask whether it is in memory.
   */
  @Test
  void noMappedFileIsTouched() {
    noClasses()
        .that()
        .doNotHaveSimpleName("KeptFolder")
        .should()
        .callCodeUnitWhere(
            target(fullNameMatching("java\\.nio\\.channels\\.FileChannel\\.map\\(.*")))
        .check(PEERLOG);
    JavaClass folder = PEERLOG.get("org.peerlog.server.node.KeptFolder");
    assertThat(folder.getCodeUnitCallsFromSelf())
        .map(call -> call.getTarget().getFullName())
        .filteredOn(name -> name.matches(".*(MemorySegment|MappedByteBuffer|FileChannel\\.map).*"))
        .containsExactlyInAnyOrder(
            "java.nio.channels.FileChannel.map(java.nio.channels.FileChannel$MapMode, long, long,"
                + " java.lang.foreign.Arena)",
            "java.lang.foreign.MemorySegment.isLoaded()");
    assertThat(folder.getMembers())
        .flatMap(JavaMember::getAllInvolvedRawTypes)
        .noneMatch(type -> type.isEquivalentTo(MemorySegment.class));
  }

  private static ClassesShould coreShouldNot() {
    return noClasses()
        .that()
        .resideInAnyPackage(
            "org.peerlog.datalog.engine..",
            "org.peerlog.datalog.fairness..",
            "org.peerlog.datalog.memory..",
            "org.peerlog.datalog.plan..",
            "org.peerlog.peer.replication..",
            "org.peerlog.datalog.language..")
        .should();
  }
}
