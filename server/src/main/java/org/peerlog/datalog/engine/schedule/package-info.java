/**
 * Decides which site one worker runs next, and measures the load that admission goes by. It knows a
 * site only as a {@link org.peerlog.datalog.engine.schedule.Scheduler.Task}, and depends on {@code
 * fairness}. Start at {@link org.peerlog.datalog.engine.schedule.Scheduler}.
 */
package org.peerlog.datalog.engine.schedule;
