/** The benchmark's subcommands: one for each scenario, and those that keep a system running. */
package org.peerlog.bench.command;
