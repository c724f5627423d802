"""The SVG elements from which `compare` and `plot-timeline` draw their plots."""

from html import escape


def element(tag, content="", **attributes):
    """An underscore in an attribute's name stands for a hyphen."""
    shown = {
        name: f"{value:.1f}" if isinstance(value, float) else value for name, value in attributes.items()
    }
    pairs = "".join(f' {name.replace("_", "-")}="{value}"' for name, value in shown.items())
    return f"<{tag}{pairs}>{content}</{tag}>" if content else f"<{tag}{pairs}/>"


def text(x, y, words, **attributes):
    return element("text", escape(str(words)), x=x, y=y, **attributes)


def line(x1, y1, x2, y2, **attributes):
    return element("line", x1=x1, y1=y1, x2=x2, y2=y2, **attributes)


def document(width, height, elements):
    """A whole picture, on a white background."""
    content = "\n".join(["", element("rect", width="100%", height="100%", fill="white"), *elements, ""])
    font = {"font_family": "sans-serif", "font_size": 12}
    return element("svg", content, xmlns="http://www.w3.org/2000/svg", width=width, height=height, **font)
