package org.peerlog.datalog.language;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Relation;

/**
 * What an application adds to every peer's program: <i>derived</i> relations, which it works out
 * from the written ones and which are called like them. Each default adds nothing.
 *
 * <p>A process has one, which {@link java.util.ServiceLoader} finds. All members must have the
 * same. Invariant: a derived relation shows only what its {@link #writtenNames} would show that
 * caller.
 */
public interface ProgramExtension {
  static ProgramExtension installed() {
    return InstalledExtension.INSTANCE;
  }

  /**
   * The program that counts for this text. An application that has shipped rules may correct them
   * here, by an {@link Amendment}, so that no peer has to wait for its owner.
   */
  default Program amended(Program written) {
    return written;
  }

  /** Derived relations that may call each other, and any written one. Equal only to itself. */
  interface Group {
    Map<String, Relation> relations();

    /** How many relations come before these, in a numbering of all that the peer has. */
    int firstNumber();
  }

  /** The group that would have that relation. Null if no derived relation can have such a name. */
  default @Nullable Group groupOf(Program written, String name) {
    return null;
  }

  /** The written relations whose rows this one shows, as the disclosure log names them. */
  default List<String> writtenNames(String name) {
    return List.of(name);
  }

  /** The written relation whose export a call of this one needs. */
  default String writtenName(String name) {
    return writtenNames(name).getFirst();
  }

  /** All the written relations whose exports a call of this one needs, from that one on. */
  default List<String> neededExports(String name) {
    return List.of(writtenName(name));
  }

  /** If its answers are packs of rows, the width of those rows for each written name in turn. */
  default List<Integer> packWidths(String name) {
    return List.of();
  }

  /** The relation that answers a call of that name, which may be one that shows less. */
  default String answering(String name, Program written) {
    return name;
  }

  /** The same, where an earlier version is read, and the newest rules decide what may be shown. */
  default String allowedBy(String name, Program newest) {
    return name;
  }

  /** Whether a derived relation's rows can be proved. One that packs rows can't. */
  default boolean hasProof(String name) {
    return false;
  }

  /** Whether it only passes on what it calls, so that those answers are not worth keeping. */
  default boolean makesEachCallOnce(String name) {
    return false;
  }

  /** Whether a count of the facts that a rule's skip scan reads there would betray a secret. */
  default boolean isScanSecret(Index index) {
    return false;
  }

  /** The column whose texts the store is to find by their folded keys through this index, or -1. */
  default int foldedColumn(Index index) {
    return -1;
  }

  /** What the owner of a peer with these rules must be told. */
  default Optional<String> warning(Program written) {
    return Optional.empty();
  }
}
