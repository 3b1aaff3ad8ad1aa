#!/usr/bin/env node
// Fails if a relative link in a Markdown file, or a path docs/NAME.md[#ANCHOR] in any other text
// file, names a file or a heading that does not exist. It runs in the repository's root directory.

import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import process from "node:process";
import { parsers } from "prettier/plugins/markdown";

/** Returns the lines that git prints. */
function runGit(...gitArguments) {
  return execFileSync("git", gitArguments, { encoding: "utf8" }).trimEnd().split("\n");
}

/** Returns a node of the syntax tree and all its descendants. */
function listNodes(node) {
  return [node, ...(node.children ?? []).flatMap(listNodes)];
}

/** Returns the anchors that GitHub generates for the headings among `nodes`. */
function getAnchors(nodes) {
  const anchors = new Set();
  for (const heading of nodes.filter((node) => node.type === "heading")) {
    const slug = listNodes(heading)
      .map((node) => node.value ?? "")
      .join("")
      .toLowerCase()
      .replace(/[^\p{L}\p{N} _-]/gu, "")
      .replaceAll(" ", "-");
    let anchor = slug;
    for (let suffix = 1; anchors.has(anchor); suffix++) anchor = `${slug}-${suffix}`;
    anchors.add(anchor);
  }
  return anchors;
}

const anchorsByPath = new Map();
const links = [];
const markdownPaths = runGit("ls-files", "--cached", "--others", "--exclude-standard", "*.md");
for (const sourcePath of markdownPaths.filter(existsSync)) {
  const nodes = listNodes(await parsers.markdown.parse(readFileSync(sourcePath, "utf8")));
  anchorsByPath.set(sourcePath, getAnchors(nodes));
  for (const { url, position } of nodes.filter((node) => node.url && !URL.canParse(node.url))) {
    const [relativePath, anchor] = decodeURI(url).split("#");
    const path = relativePath ? join(dirname(sourcePath), relativePath) : sourcePath;
    links.push({ location: `${sourcePath}:${position.start.line}`, path, anchor });
  }
}
const pathPattern = String.raw`(?<![\w/])docs/[a-z0-9/-]+\.md(#[\w-]+)?`;
for (const match of runGit("grep", "--untracked", "-InoP", pathPattern, "--", ":!*.md")) {
  const [sourcePath, lineNumber, path, anchor] = match.split(/[:#]/);
  links.push({ location: `${sourcePath}:${lineNumber}`, path, anchor });
}

for (const { location, path, anchor } of links) {
  if (!existsSync(path)) {
    process.stderr.write(`${location}: ${path} does not exist\n`);
    process.exitCode = 1;
  } else if (anchor && anchorsByPath.get(path)?.has(anchor) === false) {
    process.stderr.write(`${location}: ${path} has no heading with the anchor #${anchor}\n`);
    process.exitCode = 1;
  }
}
