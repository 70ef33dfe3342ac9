/**
 * Rules and a binding pattern in, a plan out. Each peer plans from its own rules alone. Start at
 * {@link org.peerlog.datalog.plan.compiler.Planner}: {@code BodyOrder} orders each rule, {@code
 * RuleCompiler} turns it into steps, and {@code StepTree} merges the rules that begin alike. {@code
 * Generalization} and {@code Aliases} are rewrites on the way.
 */
package org.peerlog.datalog.plan.compiler;
