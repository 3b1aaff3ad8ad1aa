import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const COMPILER_OPTIONS = [
  ...["--target=wasm32", "-std=c++20", "-Oz", "-nostdlib", "-fno-exceptions"],
  `-I${fileURLToPath(new URL("../../src", import.meta.url))}`,
  "-Wl,--no-entry,--strip-all,-z,stack-size=4096",
];

/**
 * Lets a script import a freestanding C++ file. The default export instantiates it. The result is
 * plain JavaScript, so it also runs where WebAssembly is disabled.
 */
export const compileCpp = {
  name: "compile-cpp",
  load(path) {
    if (!path.endsWith(".cpp")) return;
    const directory = mkdtempSync(join(tmpdir(), "ridgecast-"));
    try {
      const wasmPath = join(directory, "module.wasm");
      execFileSync("clang++", [...COMPILER_OPTIONS, path, "-o", wasmPath]);
      const source = execFileSync("wasm2js", ["-Oz", "--emscripten", wasmPath]);
      return `${source}\nexport default () => instantiate({});`;
    } finally {
      rmSync(directory, { recursive: true });
    }
  },
};
