/**
 * Runs one peer's rules over one snapshot of its facts. Nothing here knows of tables, messages or
 * other peers: the result is an {@link org.peerlog.datalog.engine.evaluation.Expansion}, which
 * lists the answers that a subgoal has locally and the calls that it needs to make.
 *
 * <p>Start at {@link org.peerlog.datalog.engine.evaluation.Evaluator}. It looks in the {@code
 * ExpansionCache}, and otherwise has the {@code Interpreter} write into an {@code
 * ExpansionBuilder}. A walk starts at {@code RecordFinder} instead, whose {@code Solver} runs each
 * plan as a compiled {@code Routine}. This is the only part of the engine in which values are
 * objects; everywhere else a row stays in its encoded form.
 */
package org.peerlog.datalog.engine.evaluation;
