package org.peerlog.datalog.language.error;

/** A place in a program's text. Both numbers count from 1. */
public record Span(int line, int column) {}
