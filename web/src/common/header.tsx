import type { ComponentChildren } from "preact";
import logoUrl from "./logo.svg";

interface HeaderProps {
  title?: string;
  logo?: string;
  children?: ComponentChildren;
}

export function Header({ title, logo, children }: HeaderProps) {
  return (
    <header class="header">
      <a class="brand" href="/#">
        <img src={logo ?? logoUrl} alt="" height="28" />
        <bdi>{title || "Ridgecast"}</bdi>
      </a>
      {children}
    </header>
  );
}
