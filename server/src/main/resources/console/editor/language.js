// Highlighting for the rule language. Only the node judges what is valid.

export const LANGUAGE = "peerlog";

CodeMirror.defineSimpleMode(LANGUAGE, {
  start: [
    { regex: /%.*/, token: "comment" },
    { regex: /"(?:[^"\\]|\\.)*"?/, token: "string" },
    { regex: /\.(?:decl|index|mode|export)\b(?!\s*\()/, token: "keyword" },
    { regex: /(?:not|self|today)\b|(?:order\s+by|limit(?=\s+\d)|asc|desc)\b|(?:count|sum|min|max)(?=\s*\{)|\?-|:-/, token: "keyword" },
    { regex: /[A-Z_]\w*/, token: "variable" },
    { regex: /[a-z]\w*(?=\s*[(@])/, token: "def" },
    { regex: /@[a-z]\w*|@/, token: "meta" },
    { regex: /[a-z]\w*/, token: null },
    { regex: /\d{4}-\d\d-\d\d|\d+(?:\.\d+)?/, token: "number" },
  ],
});
