package org.peerlog.datalog.language.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a program says about one name. It has stored facts if it is declared, and may have rules
 * too.
 */
public record Relation(
    String name,
    int arity,
    @Nullable Declaration declaration,
    List<Rule> rules,
    Export export,
    Modes modes) {}
