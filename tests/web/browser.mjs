import { execFileSync } from "node:child_process";
import puppeteer from "puppeteer-core";

const LAUNCH_OPTIONS = {
  chromium: {
    command: "chromium",
    browser: "chrome",
    // Chromium refuses to start as root with its sandbox on.
    args: [
      "--disable-component-update",
      "--host-resolver-rules=MAP pole.test 127.0.0.1",
      ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
    ],
  },
  firefox: { command: "firefox-esr", browser: "firefox" },
};

/** Starts the headless "chromium" or "firefox" on PATH, with an empty profile. */
export function launchBrowser(name = "chromium") {
  const { command, ...options } = LAUNCH_OPTIONS[name];
  const executablePath = execFileSync("which", [command], { encoding: "utf8" }).trim();
  // A test pole has a self-signed certificate.
  return puppeteer.launch({
    ...options,
    executablePath,
    acceptInsecureCerts: true,
    timeout: 120_000,
  });
}
