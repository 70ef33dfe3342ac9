package org.peerlog.datalog.language.ast;

import java.util.List;

/** A rule, or with an empty body, a fact written among the rules. The body is in written order. */
public record Rule(Literal.Atom head, List<Literal> body) {}
