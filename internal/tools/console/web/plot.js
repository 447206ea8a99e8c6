const width = 560, height = 170, left = 46, right = 8, top = 20, bottom = 20;
const leastSpanMS = 20_000;

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// step returns a round number of which four make at least most.
function step(most) {
  const power = 10 ** Math.floor(Math.log10(most / 4));
  return power * [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].find((factor) => 4 * power * factor >= most);
}

// plot draws some fields of the samples against time, with a dashed line at each mark.
export function plot(samples, fields, marks) {
  const end = samples.at(-1)?.at ?? 0, span = Math.max(leastSpanMS, end - (samples[0]?.at ?? 0));
  const unit = step(1.05 * Math.max(3, ...samples.flatMap((s) => fields.map((field) => s[field]))));
  const x = (at) => left + (width - left - right) * (1 - (end - at) / span);
  const y = (value) => height - bottom - ((height - top - bottom) * value) / (4 * unit);
  const picture = svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" });

  for (let i = 0; i <= 4; i++) {
    picture.append(
      svg("line", { class: "grid", x1: left, x2: width - right, y1: y(i * unit), y2: y(i * unit) }),
      svg("text", { x: left - 7, y: y(i * unit) + 4, "text-anchor": "end" }, (i * unit).toLocaleString("en")));
  }
  const every = span > 100_000 ? 30 : span > 40_000 ? 15 : 5;
  for (let ago = 0; 1000 * ago <= span; ago += every) {
    picture.append(svg("text", { x: x(end - 1000 * ago), y: height - 3, "text-anchor": ago ? "middle" : "end" }, ago ? `−${ago} s` : "now"));
  }
  for (const field of fields) {
    const shown = samples.filter((s) => field === "rate" || s[field] > 0); // a second without appends has no wait
    if (shown.length === 0) continue;
    const points = shown.map((s) => `${x(s.at)},${y(s[field])}`).join(" ");
    picture.append(
      svg("polygon", { class: field, points: `${x(shown[0].at)},${y(0)} ${points} ${x(shown.at(-1).at)},${y(0)}` }),
      svg("polyline", { class: field, points }));
  }
  const taken = []; // labels that would overlap are left to their lines' tooltips, leaders' first
  for (const { at, text } of marks.toSorted((a, b) => b.text.includes("→") - a.text.includes("→"))) {
    const half = 3.3 * text.length, middle = Math.min(Math.max(x(at), left + half), width - right - half);
    picture.append(svg("line", { class: "mark", x1: x(at), x2: x(at), y1: top - 4, y2: y(0) }, svg("title", {}, text)));
    if (taken.some((other) => Math.abs(other.middle - middle) < other.half + half + 6)) continue;
    taken.push({ middle, half });
    picture.append(svg("text", { class: "mark", x: middle, y: top - 9, "text-anchor": "middle" }, text));
  }
  return picture;
}
