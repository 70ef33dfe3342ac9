/**
 * What the engine runs: a {@link org.peerlog.datalog.plan.Plan} for each {@code Goal}, which is a
 * tree of {@code Step}s over a frame of variables. Plans are made in {@code plan.compiler}. Depends
 * on {@code language}.
 */
package org.peerlog.datalog.plan;
